# Streams and standbys did not notice that a restore had undone rows

**Found** by an independent model tester, as a regression of [replication without the source's masters](standby-stops-without-source-masters.md). The source took writes while its
master was down, and was restored from an earlier copy. The standby kept 100 undone rows, without an error. A rollback of the tablet servers alone, and any ordinary stream, had the same gap.

**Cause.** The only evidence of the source's history was a counter in its catalog. Rows do not pass through the catalog.

**Fix.** The evidence is now the data. A stream remembers the timestamp of the last version from each tablet, and sends it with each read. A leader of another boot or term
looks for a version with exactly that timestamp before the position advances. The cursor, and so the standby's progress, keeps three of them. A standby stores the failure for good,
because its next stream might not ask the same tablet.

| Rejected without a trial | Why |
|---|---|
| Roll the standby back when the masters return, and read the rows again | It covers only this trigger, and erases what may be the last copy of those rows. |
| The index and timestamp of the last entry | A restored log grows past them. Each tablet would need a list of its terms in its checkpoint. |
| The key of the last version, for a point lookup | Keys would stay in cursors and in the standby's catalog after a purge. |
| Only the newest version in the cursor | A row of the restored history can replace it before its own tablet has answered. |

A flush discards the delete of an absent key, so a delete is no evidence as such. Once a second at most, the leader checks whether the last one removed a row.

**The first fix was incomplete.** A second tester undid a drop of a range, and split a tablet before the cursor was used again. A cursor's drop must now still be listed. After a split, the children's spans share the
version, and the stream fails once the last of them lacks it.

**Tests.** `RestoredStreamTest`, and `SourceRestoreTest.UndoneRowsOfAnOutageOfTheMastersStopTheStandby`, in which only the tablet servers lose anything.

**Cost.** About 30 bytes per read. One search of timestamps per tablet after an election or the opening of a stream. One check per second for a tablet whose last change is a delete. None was measured.

**Remains.** No version has been received for the rows of the preceding scan. The check of deletes has [its own entry](stream-misses-undone-deletes.md). The progress of a killed replicator is up to 0.5 s old.

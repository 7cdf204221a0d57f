# A catalog that was rolled back assigned its lost IDs again

**Found** by an independent model tester for table IDs, and by a model's review of the documents for tablet IDs. A search for the same mistake found the versions.

| Reused after a rollback | Effect | Test |
|---|---|---|
| Table and tablet IDs | A running client read and overwrote a table that was created after the restore. | `UndoneSplitTest.UndoneTableIsNoOtherTable` |
| A tablet ID whose servers are down | Two tablets had one ID, and the rollback was never exposed. | `CatalogRollbackTest.TabletThatIsReportedAfterLaterDdlHasKeptItsId` |
| Schema versions and column IDs | A write of an undone column was stored in another one. | `UndoneSplitTest.UndoneColumnIsNoOtherColumn` |
| Table versions | A client took its cached ranges for current, and its scan lacked a range. | `UndoneSplitTest.ScanHasARangeThatWasAddedInsteadOfAnUndoneOne` |

**Cause.** All of them were counters in the catalog.

**Fix.** [A new leader skips numbers](../decisions/leaders-skip-ids.md). A reported tablet with a skipped ID exposes the rollback, is never deleted,
and is adopted by `nyala master recover` (`CatalogReconciliationTest.TabletsWithSkippedIdsAreAdoptedOrKept`).

**[Fixed later](client-keeps-undone-version.md),** and found by a second tester: a client ignores a table version below its own. So after an undone drop of a range, its scans lack that range until
the table is altered again (`stale_client_misses_range_of_undone_drop`). Raising every version at each election would make all clients refresh all tables. The untried fix is
in the client: a lower version that the leader master has confirmed proves a rollback.

**Remains.** Below feature level 5 nothing is skipped, since a master of release 0.5.0 could not apply the command. Only the checksum of a tablet's table
and bounds protects there, and it lacks the bucket count of the range. A leader that resumes from a memory image holds no election, and so skips nothing.

**A wrong scenario.** The shifted timing made seed 182 fail with "has removed what may be a last copy". Its catalog had no tablet, and the two
quarantined servers shared only split parents, as in [an earlier seed](final-checks-0-5.md). The scenario no longer counts those as a lost majority.

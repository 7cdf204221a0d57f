# A salvage took three kinds of damaged logs for complete ones

An independent model tester found these by reading the code. Unit tests then showed each; none was reproduced on real servers.

| Trigger | Effect | Fix | Test |
|---|---|---|---|
| A crash ends the rewrite of a replica's unapplied entries, and the originals are destroyed | The first rewritten entry verified the replica. It was shortened without being listed as damaged, and a forced recovery lost the intact later entries. | A replica that ends before its last known entry is damaged, and a possible rewrite keeps the pool. | `LogSalvageTest.RewrittenEntry*` |
| The device loses the write of a batch, so the previous sync marker stays | The salvage stopped at that marker, and ignored the later batches of the file. The parity was not tried. | A marker ends a file only if no header follows it. | `WalSectorDamageTest.StaleSyncMarkerHidesNoLaterBatch` |
| A recycled file's header is unreadable only during the survey | The file could be read under its former salt with no unreadable block counted, so no retry restored its records. | The survey's error counts. | `WalSectorDamageTest.HeaderThatIsUnreadableOnlyInTheSurveyIsCounted` |

**Cost.** A follower whose entries were replaced by those of a lower term after the last summary counts as damaged after any gap, until it has caught up.

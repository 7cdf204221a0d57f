# Refused creations stopped a standby for good

**Found by** an independent model tester, in the fix of [a standby that followed a restored source](standby-diverges-after-source-restore.md).

**Symptom.** After 64 refused `nyala replication create` commands while its replicator was down, a standby reported that its source had lost history.

**Cause.** Each command adds a counter to the source's catalog before the standby cluster can refuse it. The oldest of 64 counters was evicted.

**Fix.** Counters that no session has advanced evict each other once they fill half of the list. Always evicting them first would have
stopped a new standby that is created directly before another, on a table with 63 former standbys.

**Test.** `StandbyTest.RefusedCreationsDoNotEvictTheCounterOfAStandby`.

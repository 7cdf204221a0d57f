# A forced recovery deleted damaged survivors that had the missing rows

**Found by** a model that reviewed the fixes of the recoveries and wrote none of the code.

**Symptom.** Two of five replicas survived, each damaged in other rows. The recovery kept one, and the masters deleted the other.

**Cause.** Nothing could merge replicas. They flush and compact at different times, so they share no bytes.

**Fix.** Before it founds the group, the chosen survivor downloads [damaged copies](damaged-survivor-is-never-replicated.md) of the
others. It lists the key ranges of its damaged pages, and assigns each to a copy that is intact there and recent enough. One
merge then writes a new snapshot: the copy's versions of those keys up to its last timestamp, and the local ones of everything else.
History is joined in the same way. If a range has no such copy, the downloaded files move to `damaged-replica-*`, where nothing
deletes them. A failed download refuses the recovery.

Such a refusal follows the forced commit, so a repetition would have printed a later time for the possible loss. The server now
remembers the first one, until it restarts.

**Rejected designs.**
- Keeping all survivors as members: one that lags cannot reach the new group's first index without a copy, which replaces its files.
- Leaving the others undeleted: their servers could take no new replica of the tablet, and five servers would never have five again.
- Rebuilding only the damaged block: the other replica may have dropped its tombstones and superseded rows.

**Two traps.** The oldest live segment drops its tombstones, so a lagging copy could revive a deleted row. Such a copy is used only if a
second segment begins at or before its end. And the segments of two replicas overlap in time, so the merge must not write a history
row that ends before it begins.

**Tests.** `StorageModelTest.JoinedReplicasMatchTheModel`, `DamagedSurvivorTest.*` and `test_recovery_joins_survivors_whose_damage_differs`.

**Cost.** Such a recovery needs time and disk space for one copy of each survivor, including the rewritten one, and joins one tablet
at a time on each server. Below feature level 3 it is refused.

**Still open.** A join repairs all rows or none, because a segment cannot record a lost range: each read would have to check for one.
It also compares only keys. A damaged index, a missing file, or a block of a small segment with scattered keys therefore overlaps any
other damage. The bytes are kept, but no command reads them (`test_recovery_joins_survivors_whose_damage_partly_overlaps`).

**Later.** [A redesign of the recovery](../decisions/recovery-retains-candidates.md) replaced this mechanism and its tests, and closed what was open here.

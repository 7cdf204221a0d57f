# A lagging intact replica restores no damaged one

**Found by** a model that reviewed the join of damaged survivors and wrote none of the code. It is older than that join.

**Symptom.** One of three replicas is down during writes. The extents of the other two are damaged, and both restart. When the
intact replica returned, it neither caught up nor restored them within 45 s, so the damaged rows stayed unreadable. No file is
deleted. Without the restart, the tablet recovers.

If only one is damaged and the other is down, the tablet commits nothing: the damaged replica has the longest log and is elected, but
its no-op needs the lagging one. Two [simulator seeds](outdated-checkpoint-after-read-errors.md) ended so. That probably also explains a real
run without a leader for 100 s, whose damage had passed `cluster check --checksum`. That check compares rows, which may be cached:
in the simulator it passed right after a flipped bit, which the scrub found within 5 s.

**Cause.** A start forgets the entries up to the checkpoint. The intact replica then needs a copy, which a corrupt leader refuses. It
cannot serve one either, because its applied index is below the others' `minimum_index`.

**Open.** These designs were rejected on paper. None was built.

| Design | Reason |
|---|---|
| The corrupt leader serves its damaged copy | It would replace the only intact rows. |
| The lagging replica [joins](damaged-survivors-are-deleted.md) that copy with its own state | The join then refused the tests' case, and [still refuses](read-error-condemns-survivor.md#lasting-damage) if the oldest segment may have dropped a tombstone that the lagging replica lacks. It also fails once a compaction has put a newer row into the damaged block. |
| A start keeps the applied entries that are still in the log | This would fix the case with a restart. But damage is found only later, so every start of every replica would change, with its memory and the release of its log. That was too risky for a fault that needs two failed replicas and a lagging third. |

**Tests,** expected to fail: `DamagedSurvivorTest.KnownIssueLaggingIntactReplicaRestoresNoDamagedOne` and
`KnownIssueMajorityOfADamagedAndALaggingReplicaCommitsNothing`.

## Fix

The third design was built after all. Its risk was a wrong guess: a start need not keep all entries that the log still has. Each
checkpoint now records how many of its entries the running server still held for a lagging member, which is usually a few or none.
The replay keeps just those, without their payloads, so a start restores the memory use and the log's pins from before the stop.

Both tests now pass, as `LaggingIntactReplicaRestoresTheDamagedOnes` and `MajorityOfADamagedAndALaggingReplicaCommitsAndRepairs`.
`SalvageRecoveryTest.LaggingReplicaNeedsNoCopyAfterCheckpointsAndRestartsOfTheOthers` covers several checkpoints and starts.

**Cost.** Two fields of a checkpoint, which earlier releases ignore.

**Limit.** The entries are still given up beyond the log's limit, and by a rebuild of a damaged log. No file is deleted then, and
`nyala replica export` reads each replica.

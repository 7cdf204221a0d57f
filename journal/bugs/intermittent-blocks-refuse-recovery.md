# Blocks that failed most reads prevented a forced recovery

**Found by** a model that reviewed [the timing of read errors per block](transient-read-error-defeats-join.md) and wrote none of the code.

**Symptom.** Eight blocks of a survivor each failed 95% of their reads. `nyala cluster recover` refused every attempt for 150 s. Before that
change, it kept all rows after 33 s.

**Cause.** `ReadErrorTracker` forgets a block at its first successful read, so such a block never counts as damage. A copy then needed all of
them to succeed in one pass, with four reads each.

**Fix.** Once a replica has had a read error in a copy or a join, `ReadDamagedExtent` tries a failing block that is not confirmed as damaged
up to 32 times. That is about the pass count of the tracker.

**Cost.** A read starts no retry more than 1 s after it began, because a bad sector can take seconds. A copy ends at its first failed read,
and a join stops retrying after its first.

**Test.** `DamagedSurvivorTest.JoinReadsBlocksThatFailMostReads`. No test covers the time limit.

**Still open.** Many blocks that fail about 99% of their reads are neither all confirmed nor all read, and the time limit leaves slowly
failing blocks few retries. The command then keeps refusing, and deletes nothing
(`DamagedSurvivorTest.KnownIssueManyRarelyReadableBlocksPreventAJoin`). The tracker could keep the bytes of each successful read, but that
needs a cache with a memory limit, and was not tried.

**Later.** [A redesign of the recovery](../decisions/recovery-retains-candidates.md) replaced this mechanism and its tests, and closed what was open here.

# A stream reported lost history after a split, although nothing was lost

**Found** by the simulator, in 17 of 15,000 seeds from 7100000, as a regression of [the detection of restores](stream-misses-restore.md). A stream ended with
`the cluster has lost history ... tablet N no longer has its write`. A standby stores that error for good.

**Cause.** The children of a split share the last version that their parent has given. The first child that did not answer "lacks it" became its only owner. But that answer is no
proof: a leader skips the search if the timestamp is at or below its history floor. The floor is not replicated, so another replica, or the same one after a restart, can have a lower one.
That leader searched, in a child that never had the row. A trace of each search showed this sequence in all 17 seeds.

**Fix.** No answer makes a child the owner. A child that lacks the version stops sharing it, and the stream fails when the last one does. So the child with the row must itself have
denied it. A later version from any sharing child replaces the shared one for all of them, since a restore that undoes the earlier also undoes the later. The messages and the cursor are unchanged.

| Rejected without a trial | Why |
|---|---|
| A field that says whether the leader has searched | A child can also find the delete of an absent key at that timestamp, which a merge discards later. |
| Forget the version at a split | A restore to before the row would go unnoticed (`FailsAfterAnUndoneRowThatAChildHadFound`). |

**Wrong guess.** From the code alone, that discarded delete seemed the cause. It is possible, and fixed too, but occurred in no seed.

**Test.** `RestoredStreamTest.ContinuesIfAChildWithoutTheRowHasSkippedItsSearch`.

**Cost.** Each child that has not lacked the version searches for it after an election, instead of one child.

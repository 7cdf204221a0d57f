# A replica with an unreadable checkpoint did not vote

**Found by** a model that reviewed the fixes of the log and wrote none of the code.

**Symptom.** Two log blocks with a replica's last checkpoint stayed unreadable, and a second server was down or had the same fault.
The tablet had no leader for the 45 s of the test, although its third replica was intact. Commit 4aace6d repaired it.

**Cause.** [That replica is absent](outdated-checkpoint-after-read-errors.md) since the fix for outdated checkpoints. Before, it voted as a corrupt one.

**Why it is open.** No fix was attempted. Undoing that one, or falling back to the old checkpoint after a timeout, brings back its loss
of data. Voting without a replica, from the stored voting state, is a new path in elections, and the leader would also need a
majority for its first entry before the copy. That was too risky without time for the simulator and a review.

**Workaround.** Start the server that is down. With two such disks, quarantine both by hand and name them to `nyala cluster recover`;
the finder lost no row that way.

**Test.** `SalvageRecoveryTest.KnownIssueReplicaWithAnUnreadableCheckpointDoesNotVote` is an expected failure.

## Fix

`AnswerForAbsentReplica` votes from the stored term and last entry, as a replica with lost entries already did. The objection above was
a wrong guess: the leader orders a copy after a confirmation round, not after its first commit. So the absent replica also confirms,
and acknowledges no entry. Its votes say that its log is shorter, since a quorum of equal logs would commit them.

**Trap.** The stored state outlives the replica's return for a moment, and can outlive its deletion after a crash. A vote from it
would forget what that replica had acknowledged. So only a salvage sets `can_vote_while_absent`, and adding any replica of the tablet
clears it first. States that an earlier release has stored never vote.

**Rejected on paper.** An empty placeholder replica would be checkpointed, and count as a candidate of a forced recovery.

**Tests.** `SalvageRecoveryTest`'s `ReplicaWithAnUnreadableCheckpointVotesAndIsCopied`, `VoteOfAnAbsentReplicaSurvivesAPowerLoss` and
`AbsentReplicaElectsNoReplicaThatLacksItsEntries`. Seeds 1 to 200 with
`--faults lost_log_records,passing_read_errors,lost_log_records_in_outage,kill,power_loss,partition` passed, with 178 such votes in 42 seeds.

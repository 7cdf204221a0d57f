# A replica with an unreadable checkpoint does not vote (open)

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

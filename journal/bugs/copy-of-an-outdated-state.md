# A copy took an outdated state for a current one

**Found by** the simulator, in one of 500 seeds with `filled_disk_in_outage` and nine other faults. No release had the bug.

**Symptom.** A new replica had 13 rows where its leader had 10, so the checksums differed.

**Cause.** A source checks that it may serve a copy, and then waits for a checkpoint. This one had a full disk, so that took seconds, in which it
[skipped its backlog](full-follower-blocks-drop-and-repair.md). The checkpoint then had the new position and the old rows, and the receiver read only the position.

The model could not show this, since a copy is one step there. The earlier 200 seeds had not.

**Fix.** The source leaves out a checkpoint with a `state_position`, and a receiver refuses one. The other users of checkpoints were read again: a split uses
only the state machine's own position, and a retained replica and a forced recovery keep the field.

**Test.** `FullFollowerTest.CopyThatAwaitedItsFlushDuringTheSkipGetsNoState`.

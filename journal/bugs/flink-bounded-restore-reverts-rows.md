# A restored Flink job without checkpoints reverted its last changes

**Found by.** An independent model tester.

**Symptom.** `flink_bounded_restore_reverts_rows`: after a restore with a higher parallelism, 37 to 57 of a bounded job's last 80
changes were undone.

**Cause.** Only a checkpoint ordered a restored batch before the newer changes of a key that had moved. Without checkpoints, a new subtask
committed at the end of its input, while an old one was still initializing.

**Fix.** A restored job without checkpoints gets a sink with parallelism 1, which commits the restored batches first. If the parallelism
is higher all the same, the committer refuses the restore.

**Test.** `RestoreTest.restoredJobWithoutCheckpointsHasOneCommitter`.

**Cost.** The remaining changes of such a job must fit in a third of one task manager's heap.

# A bounded Flink job that restarted during its final write left rows of both attempts

**Found by.** A model that read the documents, and wrote none of the code.

**Cause.** Without checkpoints, nothing told the second attempt that the first had begun to write. The same held for a job that writes at once: it
refused a restart by its attempt number, which a failover of the job manager resets.

**Fix.** Before its final write, a subtask stores a checksum of its keys in the job master (`ReplayGuard`). A later attempt with another checksum fails
the job, and one with the same keys continues. A new job master has no checksums, so each sink also records in the table which job master ran it first.

**Rejected.** Refusing every restart after the write has begun would fail jobs whose result is the same. The checksums could be attempts in the table
too, but two for each subtask would soon evict other jobs' fences.

**Cost.** One write without rows for each subtask of a job without checkpoints. A restart that only moves keys between subtasks is refused too.

**Tests.** `ReplayTest.restartAfterTheFinalWriteNeedsTheSameKeys` and `jobWithoutCheckpointsIsNotRepeatedByAnotherJobMaster`.

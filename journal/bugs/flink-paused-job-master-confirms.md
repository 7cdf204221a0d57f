# A paused job manager let its subtask overwrite the rows of its successor

**Found by.** An independent model tester, with `flink_paused_job_manager_confirms_old_attempt`.

**Symptom.** With ZooKeeper and `tolerate-suspended-connections`, a standby finished the job while the leader's process was paused. When that resumed,
100 of 100 rows went back to old values.

**Cause.** The [shared fence](../decisions/confirmed-attempts.md) trusts a job master's confirmation, and one that has lost its leadership still gives it.
Release 0.5.0 ordered the graphs of a job in the tablets.

**Fix.** Each execution graph also records itself in one tablet under the job's own ID, before it reads the timestamp that fences its predecessors. A
confirmation needs both the job master and that record. A graph's timestamp is that of its first subtask, so a restart in the old graph does not win either.

**Cost.** A subtask that opens reads one more timestamp, and sends two writes without rows.

**Test.** `JobOrderTest.replacedJobMasterDoesNotLetItsSubtaskOverwriteRows`.

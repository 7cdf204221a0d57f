# The late write of a superseded Flink or Spark attempt overwrote newer rows

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** `flink_paused_task_manager_overwrites`, `flink_abandoned_write_overwrites` and
`spark_abandoned_write_overwrites`: after a restarted job or a later statement had succeeded, a row reverted for
good. The old write came from a resumed process, or from the kernel, which retransmitted on a closed socket.

**Cause.** Nothing told a tablet that a write belonged to an attempt that had been replaced.

**Fix.** Each write of a connector carries a `TaskAttempt`. A tablet logs the first write of an attempt that can
supersede others, keeps the record in its snapshot, and refuses superseded attempts. The new attempt writes the old
one's keys again, so every tablet that an old write can reach either applies it before the replay, or refuses it.
That also orders a retried Spark task against later jobs, because the retry has fenced those tablets before its job
succeeds. Clients also reset their connections when they close or die.

**Tests.** `TaskAttemptTest.*`, `AttemptRecordsTest.*`, `AttemptDurabilityTest.*`, `ConnectionResetTest.*`,
`NyalaSinkTest.restartedSubtaskFencesOnlyItsEarlierAttempt` and `newExecutionGraphFencesTheEarlierOne`, and
`NyalaDataSourceTest.retriedTaskFencesItsFirstAttempt`.

**Cost.** Command kind 6 and snapshot format 3, from feature level 3. A connector's request has about 30 more bytes,
and the leader searches the tablet's records and proposals for each of its batches; other writes pay one comparison.
A tablet keeps 48 bytes for each Flink sink and each restarted task that wrote to it. A Flink subtask needs every
tablet when it starts.

## Designs that failed on paper

- One epoch per job. Flink restarts pipelined regions separately, so the subtasks would fence each other forever.
- The attempt number alone. It restarts at 0 with a new execution graph, after a job manager's failover or a
  rescaling, so the live attempt would be refused. Attempts of different graphs are ordered by a snapshot timestamp
  of the table instead; a task manager's own clock could block its successors.
- That timestamp alone. An attempt that is paused before it reads the timestamp would win. Within one graph the
  attempt number has no such window.
- A fence in the catalog, spread by a new schema version. It needs DDL rights and a master for each restart.
- Failing the sink when its timer is 30 s overdue. A process can pause after any check, and a slow write would fail
  jobs that survive today.
- A final refusal because of an uncommitted proposal. If that proposal is lost, a delayed copy of the refused write
  can be applied, so the answer is `OVERLOADED` until the record exists.

## What no fence orders

A tablet can refuse a write only if it has learned that the write is superseded. Compare two executions: in one, the
last write comes from an abandoned attempt; in the other, from a slow but live job, and must be applied. If no
successor has told the tablet, it receives the same messages in both. That leaves:

- The last attempt of a Spark job that failed, was cancelled or lost its driver, against a later job. Its outcome is
  unknown, as that of any timed-out write. A fence by the driver would need the tablets that it may have failed to
  reach.
- A Flink job that is submitted again with another ID. Two jobs may run from one savepoint.
- A tablet that the old attempt writes, but the new attempt of the same task never does, because the input is not
  deterministic. Writing the record to every tablet would cover this, but would make each retry depend on all of
  them.
- `spark.speculation`, where the lower attempt may be the one that succeeds. The connector sends no token then,
  because refusals would count as task failures. The same holds if a task of a superseded stage attempt completes
  its partition first.
- A Flink subtask that is paused before its sink opens, across a change of the execution graph.

A version column orders all of these. `TaskAttemptTest.KnownIssueDelayedWriteOfFailedJobOverwritesLaterJob` shows the
first, as an expected failure.

## Concurrent Flink jobs with one ID

A model that tested the clients suspected that two deployments with one fixed job ID drop each other's writes. Two
processes wrote 1,000 rows each, with `sink.skip-rejected-rows`. Without restarts the earlier job failed with
"is superseded" after 200 rows. With restarts, or with different IDs, all 2,000 rows arrived. The refusal fails the whole
write, so it is never skipped and no checkpoint passes it.

## Writer names and speculation

A successor can tell the tablet if the user names the writer. The name's hash is then the job ID, and each job is a new scheduler of it,
ordered by its start timestamp. The tablets needed no change. It cannot be the default, because concurrent jobs on one table would fail
each other.

Fencing between speculative attempts is unsound, since the lower one may succeed while the higher one is paused. Spark's commit coordinator
does not help either, because rows are written before the commit. So `spark.speculation` is refused unless the write has a name or a
version column, and all of its attempts have the number 0.

Tests: `NyalaSinkTest.laterJobFencesOnlyTheWriterWithItsName`, `NyalaDataSourceTest.laterJobFencesTheWriterWithItsName` and
`speculationNeedsWriterNameOrVersionColumn`.

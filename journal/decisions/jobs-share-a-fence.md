# Jobs without a writer name share one fence, and running ones fall back to their own

**Found by.** A model that read the documents and the journal, and wrote none of the code.

## Problem

The late write of a Spark or Flink job that had failed overwrote the rows of a later job, unless both had one writer name. So did a task of a
superseded Spark stage attempt after its job had succeeded. [The earlier design](superseded-attempts.md) held that a default name would make
concurrent jobs fail each other, since a tablet cannot tell an abandoned job from a slow one.

The tablet cannot, but the job's scheduler can.

## Decision

1. Every job without a name or a version column writes as a scheduler of `TaskAttempt.SHARED_JOB_ID`, ordered by a timestamp of the table. A later
   job thus fences all earlier ones, with no change to the servers.
2. A task whose rows are refused asks its scheduler whether it is still the current attempt: Spark's driver through `WriteEndpoint`, and Flink's job
   master through `JobMasterProbe`. If so, `Writer` sends exactly those rows again, with the token that the job had before this change.
3. A Flink subtask also asks once after it has read its start timestamp. One that was paused before its sink opened, across a rescaling,
   had counted as later than its successors.

## Options, judged by reasoning

| Option | Finding |
|---|---|
| Refuse a job without a name, or give all jobs one name | Breaks every program, or lets one `INSERT` end a running stream |
| A refused job takes a new timestamp | Two jobs, and the tasks of one, refuse each other without end |
| Send the whole refused batch again, or stay with the fallback | It reaches tablets that have no later record. The task's next attempt writes there with the shared token, and does not fence it. |
| Order Flink jobs by the time at which their subtasks open | A restarted subtask can be later than the other job and its predecessor earlier. They then use different tokens, with the same result. |
| The driver fences its job when that fails | Needs a write to every tablet, and a driver |

One flaw was found before the first run. A write of which no row was applied had no row errors, so a refused row could not be told from the
delete of a missing one. Sending that delete again, after the key's upsert, would lose the row. The C++ client now keeps the row errors of such a write.

## Cost

- A Spark write needs every tablet when it starts, and the process that submits a Flink job needs the cluster. The empty writer name waives the latter.
- Each task keeps a copy of up to 32 MiB of its pending rows, and waits at that limit.
- The earlier of two running jobs sends its rows twice to the tablets that both write, and asks its scheduler after each refusal.
- A tablet keeps one record for all such jobs, instead of one for each Flink sink.

## What remained

A row that was sent again had no shared token, so it could overwrite a third job's row. [Confirmed attempts](confirmed-attempts.md) have replaced
the fallback, and the submission's need for the cluster.

**Tests.** `JobOrderTest`, and in `NyalaDataSourceTest` `lateWriteOfEndedJobDoesNotOverwriteLaterJob` and `runningJobContinuesAfterLaterJob`.

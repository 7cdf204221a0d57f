# A refused task passes the shared fence with the time of its confirmation

## Problem

[The shared fence](jobs-share-a-fence.md) let a job that a later one had fenced continue under a token of its own. No third job fenced that token, so
a row that was delayed after its confirmation overwrote the third job's row. A tablet also forgot the oldest of over 4,096 retried tasks.

## Decision

1. A write carries `confirmation_timestamp`. A record of another scheduler refuses it only if that scheduler started at or after this time.
2. A refused task waits for its pending writes, reads a timestamp, asks its scheduler, and sends the refused rows again with that timestamp (`SharedFence`).
   It keeps its start timestamp, so it still fences ended jobs on the tablets that have no later record, and it fences no running one.
3. A retry is a scheduler of its own, with a new timestamp. It fences all tasks once, and those that still run confirm themselves. So the shared job
   has one record per tablet, however many tasks are retried, and that record does not count against the 4,096 of other jobs.

The field is not logged, so no format changes.

## Options, judged by reasoning

| Option | Finding |
|---|---|
| All confirmed tasks use one reserved scheduler ID; no server changes | A fourth job's confirmed write replaces the third job's record, and the delayed row passes again |
| A confirmed write leaves no record | On a tablet without a later record, its job then fences nobody |
| Each Flink subtask starts at its own timestamp, under its graph's scheduler ID | A subtask that opens late replaces the record of another one's retry, whose predecessor then passes. The first attempts now share one timestamp, through the job master. |
| Each subtask is a scheduler | Correct, but the subtasks of every job would refuse each other without end on servers of 0.5.0 |

A server of 0.5.0 ignores the field. Its refusal lacks a clause, and the task then becomes a new scheduler. That is safe, and the latest task always
progresses, but concurrent tasks refuse each other until the servers are upgraded.

A run against those servers hung, for another reason: an undeferred Flink sink sent refused rows again only at its next record or checkpoint. That had
been so since the shared fence, and retries now made it common. Its timer repeats while writes are pending (`refusedRowIsSentAgainWhileTheInputIsIdle`).

## Cost and gain

- Each retry, and each new job, makes every running task of the table resend its pending rows once. That needs all tablets, for the timestamp.
- The earlier of two jobs no longer sends all its rows twice, and needs no second client.
- The process that submits a Flink job without a name no longer needs the cluster, as in 0.5.0.
- A Spark write with a name and no version column still has a record for each retried task. It now fails beyond 4,096 of them.

**Tests.** `TaskAttemptTest.ConfirmedAttemptPassesOnlyTheSchedulersBeforeItsConfirmation`, `AttemptRecordsTest.RetriesOfOtherJobs*`, `JobOrderTest`, and in
`NyalaDataSourceTest` `jobThatOutlivedAnotherOneDoesNotOverwriteThirdJob` and `writeWithNameRefusesMoreRetriedTasksThanTabletsFence`.

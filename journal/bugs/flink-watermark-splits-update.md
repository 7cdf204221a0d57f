# A watermark or a savepoint separated the two records of a Flink update

The [redesign of the sink](../decisions/flink-retractions.md) has replaced the code and tests below, and closed what they left open.

**Found by.** Models that read the sink and Flink's operators while fixing it.

**Symptom.** With aligned checkpoints, an update erased an omitted column behind an event-time temporal join, and behind
`ON CONFLICT DO ERROR` or `DO NOTHING` if a watermark lay between its records. `DO DEDUPLICATE` kept the column. The
savepoint of a job without checkpoints was not run; Flink's `CheckpointingOptions` gives it the mode `AT_LEAST_ONCE`.

**Cause.** Both operators keep each record in state until a watermark, so a barrier passes between the retraction and the
new row. The sink took every barrier as proof that no new row follows.

**Fix.** `InputProperties` treats both like asynchronous operators: a retraction fails the job if its delete can lose data.
So does a retraction that is pending at a savepoint of a job without checkpoints.

**Rejected.** Keeping the retraction across the savepoint loses the delete when the job is restored from it.

**Tests.** `NyalaSinkTest.retractionBehindWatermarkOperatorIsRefused` and
`savepointWithoutCheckpointsDoesNotReleaseRetraction`.

**Cost.** Some safe jobs fail too, if they omit columns or have a version column. The job's graph does not show whether a
temporal join's input has updates, and a sink cannot distinguish `stop` from another savepoint.

**Open.** [A source that splits an update](flink-source-splits-update.md), and a custom operator, look like any other. Only
refusing every retraction would cover them, which contradicts the promise that a retraction is a delete.

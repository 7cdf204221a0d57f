# The Flink sink deleted a row whose update was still to come

The [redesign of the sink](../decisions/flink-retractions.md) has replaced the code and tests below, and closed what they left open.

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** `flink_join_update_loses_rows`: one update of a join's input that matched 120,000 rows erased an omitted
column in 20,000 of them, and lost 20,000 rows of a table with a version column.
`flink_async_function_splits_update`: an aligned checkpoint behind an asynchronous function did the same to one row.

**Cause.** The sink released a retraction at four events that do not prove that no new row follows: 100,000 later
retractions, 60 timer ticks, a barrier that had overtaken the pending records of an asynchronous operator, and, for a
`DELETE`, an unaligned barrier.

**Fix.** If a delete can lose data, only an aligned barrier or the end of the input releases a retraction.
`InputProperties` reads the checkpoint mode, the boundedness and the asynchronous operators from the job's graph. A job
that has neither event fails without a restart, as does one whose retractions exceed about a quarter of the heap. A
retraction now keeps only its key and version.

**Rejected.** Keyed state before the sink survives a checkpoint, but must still be released by a timeout, which is the
same bug. Its `keyBy` also changes operator chains, and thereby the generated IDs in existing savepoints.

**Tests.** `NyalaSinkTest.retractionIsNotReleasedByLaterRetractions`, `retractionOfBoundedInputHasNoTimeout`,
`retractionTimeoutFailsUnboundedJobWithoutCheckpoints`, `retractionIsRefusedIfBarrierMaySplitUpdate`,
`retractionsAboveHeapLimitFailTheJob` and `savepointBehindAsyncOperatorDoesNotReleaseRetraction`.

**Cost.** If the sink omits columns or the table has a version column, jobs that only delete now fail too: with
unaligned or at-least-once checkpoints, with an asynchronous operator anywhere before the sink, and if they are
unbounded without checkpoints. A delete waits for the checkpoint even if that takes over a minute.

**Later.** [flink-watermark-splits-update.md](flink-watermark-splits-update.md) covers the event-time temporal join and
the savepoint of a job without checkpoints. A custom operator that buffers rows remains undetected.

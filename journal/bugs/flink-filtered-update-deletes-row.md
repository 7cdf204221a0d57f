# The Flink SQL sink applied an update as a delete and an insert

The [redesign of the sink](../decisions/flink-retractions.md) has replaced the code and tests below, and closed what they left open.

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** `flink_filtered_update_deletes_row`: with a `WHERE` or `HAVING` that was always true, an update erased
the columns that the statement did not name. With a version column, an update of the same version deleted the row
for good.

**Cause.** Behind a filter, Flink sends `UPDATE_BEFORE` and `UPDATE_AFTER`, and behind its upsert materializer
`DELETE` and `INSERT`. The sink deleted the row at once.

**Fix.** `RetractionBuffer` holds retractions by key, and drops one when a new row of that key follows. A `DELETE`
is held only if the sink omits columns, and is still sent before a row whose version is not higher, so reordered
events cannot revive a deleted row.

**Tests.** `NyalaSinkTest.sqlUpdateKeepsOmittedColumns`, `sqlUpdateNeedsNoHigherVersion` and
`retractionWaitsForItsTicksDespiteLowerVersion`.

**Cost.** If the sink omits columns or the table has a version column, a real retraction waits for the next
checkpoint, or a minute. A key that returns sooner keeps its omitted columns. Such a job fails on an `UPDATE_BEFORE`
with unaligned or at-least-once checkpoints.

## Why a retraction cannot be prompt as well

An `UPDATE_BEFORE` whose `UPDATE_AFTER` is delayed in the network looks the same as one whose `UPDATE_AFTER` was
filtered out. So "a row waits at most `sink.max-buffer-delay`" and "omitted columns keep their values" contradict
each other for retractions, and the data wins.

- The 100 ms timer was the first idea. A network buffer can end between the two records, and the next one is flushed
  100 ms later by default. The timer is used only where a delete and an upsert leave the same row as the upsert.
- An aligned barrier follows both records, so a checkpoint is a sound time. An unaligned one overtakes them. Keeping
  retractions in the sink's state instead fails on rescaling, where the new row reaches another subtask.
- Without checkpoints a timeout is needed. It exceeds Flink's heartbeat timeout of 50 s, and is counted in timer
  ticks, so that a stall of the sink does not use it up. An input that stalls for over a minute between the two
  records without failing the job still gets the delete.

## Review

A model that read this fix and wrote none of it found three bugs on the real system.

- `flink_late_event_cancels_retraction`, caused by the fix: +I(5), -U(5), +U(3) dropped the retraction, and the tablet
  ignored version 3, so version 5 stayed. A retraction is now dropped only for an equal or higher version.
  Test: `lateEventDoesNotCancelRetraction`.
- `flink_left_join_deletes_row`, which the fix had missed: an outer join updates by `DELETE` and `INSERT` of one
  version, and the tombstone hid the new row. Sending a `DELETE` before an equal version was thus the wrong choice: the
  order of a changelog is defined per key, and it says that the row exists. Both kinds of retraction now follow one
  rule. Test: `deleteAndInsertOfEqualVersionKeepTheRow`. Cost: on a table with a version column, a `DELETE` waits for a
  checkpoint or a minute too. An unaligned or at-least-once checkpoint between the two records still loses the row;
  refusing every `DELETE` of such jobs would stop those that only delete.
  `knownIssueCheckpointBetweenDeleteAndInsertLosesRow` shows it, as an expected failure.
- `flink_unaligned_job_restarts_forever`, caused by the fix: each replay threw the refusal again, which the test had
  hidden by turning restarts off. It is now a `SuppressRestartsException`, and `sqlUpdateNeedsNoHigherVersion` uses the
  default strategy.

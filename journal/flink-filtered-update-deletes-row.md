# The Flink SQL sink applied an update as a delete and an insert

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
`retractionWaitsForItsTicksAndDeleteHidesEqualVersion`.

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

# A skipped row cancelled the delete before it

The [redesign of the sink](../decisions/flink-retractions.md) has replaced the code and tests below, and closed what they left open.

**Found by.** A lead from a model that read the sink, reproduced by the model that fixed it.

**Symptom.** With `sink.skip-rejected-rows`, a changelog deleted a row and then inserted its key with 999 for an `int8`
column. The job succeeded, and the deleted row was still in the table.

**Cause.** Since [retractions are held back](flink-filtered-update-deletes-row.md), a new row drops the retraction of its
key before the table has accepted that row.

**Fix.** Such a job keeps a dropped `DELETE`, and counts the new rows of its key. `Writer.writeRow` takes a callback that
subtracts a rejected one. At the next timer or checkpoint, or at 20,000 such keys, the sink waits for its writes, and a
delete whose count is zero is pending again.

**Rejected.** Sending the delete first erases omitted columns whenever the new row is valid. Waiting for each new row
costs a round trip per update.

**Unchanged.** An `UPDATE_BEFORE` is skipped together with its rejected new row. Flink omits it for an unfiltered query, where
the old row stays too, and deleting would erase the omitted columns because of one invalid value. The sink cannot tell
that pair from a row that leaves a filter and returns, invalid, before its delete is sent; that old row also stays.

**The first fix lost data.** A model that tested it and wrote none of the code wrote `orders LEFT JOIN payments` with one
invalid payment. An outer join sends an update as a delete and an insert, so the restored delete erased an omitted column,
and with a version column it hid the later correction. The sink cannot distinguish the two meanings of that pair. It
therefore restores a delete only if it writes all columns of a table without a version column, and otherwise keeps the old
row. `knownIssueSkippedRowCancelsDeleteThatMayLoseData` shows that case.

**The second fix missed added columns.** Another model that tested the sink and wrote none of the code added a column while
that join ran, and wrote it from another client. An invalid payment 3 s later erased the value. The sink marked a delete as
restorable by the schema that it had last checked, and it checked only while a retraction was pending. A join's pair resolves at
once, so the schema stayed stale without a time limit. Now the sink reads one of the affected rows before it restores
deletes, and discards them if a column has been added. That costs one more get for each batch of restored deletes. That model's
patch also refreshed the schema when no row had been rejected. That was left out, because it could fail a job with unaligned
checkpoints that sends no delete. A column that is added after the check remains a
[known issue](flink-update-erases-added-column.md).

**Tests.** `NyalaSinkTest.skippedRowDoesNotCancelDelete`, `timerReleasesDeleteBeforeSkippedRow` and
`skippedUpdateKeepsColumnThatWasAddedToRunningJob`; `ClientTest.writerRunsCallbacksOfRejectedRowsOnly`.

**Cost.** Only for jobs with that option: one wait for the writes in each `sink.max-buffer-delay` in which an insert
follows a delete. 500,000 such pairs took 1.9 to 2.5 s with the option and 1.5 to 2.5 s without it, in four alternating runs on
a busy machine.

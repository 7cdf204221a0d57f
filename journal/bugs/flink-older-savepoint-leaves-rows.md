# A Flink job that was restored from an older savepoint kept its later rows

**Found by.** A model that read the documents, and wrote none of the code.

**Symptom.** A job wrote on after a savepoint, and was restored from it. The replay emitted other keys, and the table had the rows of both.

**Cause.** Nothing outside the savepoint said that a later checkpoint had been written.

**Fix.** A refusal, with the opt-out `sink.allow-older-checkpoint`. Each subtask's state has a random lineage ID and a sequence number. Before a commit
writes rows, it stores both in one tablet, as a task attempt without rows. A restored writer asks whether its number is superseded.

| Rejected | Reason |
|---|---|
| Undo the later rows | The table does not record a row's writer, and its history expires |
| Refuse if a scan of changes finds any since the savepoint | Refuses every restore of a table that has another writer |
| A file beside the checkpoints | Many jobs have no such directory, and it does not follow the table into a backup |
| A table of progress | Needs the right to create one |
| The checkpoint's ID as the number | A sink does not learn it before it emits its committables, and two restores of one savepoint reuse IDs |

Three flaws were found before the first run:

- Flink commits the restored batches before it opens the writer. A refused restore would thus have reverted the savepoint's last rows, so the committer asks too.
- A checkpoint can hold an older savepoint's batch beside its own. The committer therefore skips a superseded batch, and only the writer refuses.
- A query also raises the record. The writer's query would have made a committer skip a batch that nobody had written, so each has its own record.

A later reading found a fourth. The committer took the final write of a job without checkpoints for a restore. If another job had been
restored from its savepoint, it skipped all of its rows, and succeeded (`finalWriteIsNotSkippedAfterAnotherJobHasRestoredItsSavepoint`).

A subtask that a rescaling adds has a new lineage, which the savepoint does not know. So the first checkpoint after a rescaling advances all restored ones.

**Cost.** Two writes without rows for each subtask and checkpoint with changes, to the first tablet of the last range. A restore sends two to one tablet of
each range. That tablet keeps up to 4,096 such records, which do not expire. The usual "savepoint, cancel, restore" is now refused if rows were written in between.

**Not detected.** A savepoint of 0.5.0, which has no lineage, and progress whose range was dropped or whose record was evicted. [A later fix](flink-progress-is-dropped-with-range.md) stores it in more ranges.

**Tests.** `ReplayTest.secondRestoreOfSavepointNeedsAnOption`, `savepointOfJobThatContinuedIsRefused` and `savepointWithSeveralBatches*`,
`RestoreTest.savepointIsOutdatedByRescaledJob`, and `TaskAttemptTest.AttemptWithoutRowsIsFoundAfterChangesOfTheTable`.

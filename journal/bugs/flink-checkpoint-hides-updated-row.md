# Readers missed a row whose update a Flink checkpoint had split

**Found by.** A model that read the documents, and wrote none of the code.

**Cause.** An `UPDATE_BEFORE` that ended a checkpoint's changes was written as a delete, and its `UPDATE_AFTER` a checkpoint later.

**Fix.** Such a retraction is stored in the checkpoint as postponed. The committer skips it, and the writer repeats it in the next checkpoint unless its new
row has arrived. A restore and a stop write it, because no writer remembers it then. This applies only to plans in which a checkpoint can separate the two records.

| Rejected | Reason |
|---|---|
| Keep the retraction in the writer's state | A rescaling can move it away from its key's subtask, where it would delete the new row |
| Postpone a `DELETE` too | A row that moves to another key would be visible under both |
| Postpone in every plan | Each row that leaves a `HAVING` would stay for another interval, although no aligned checkpoint splits those updates |
| Postpone without a limit | A key that passes a filter only between checkpoints would keep its old row for good |

**Cost.** In those plans, a row that an update removes from the result is deleted one checkpoint later.

**Later.** A restart no longer writes a postponed retraction. The writer's state has it too, and writer and committer both keep it postponed if the
checkpoint is from the same submission and parallelism, since each key then returns to its subtask (`restartWithinAnUpdateDoesNotDeleteTheRow`,
`retractionBeforeRestartDeletesTheRow`).

**Still open.** The new row can take longer than one interval (`knownIssueTwoCheckpointsWithinAnUpdateDeleteTheRow`). Behind a filter, that input equals one in
which no new row follows, so any limit only moves the case. A `DELETE` that a join makes of a retraction likewise equals a real one. A refusal would have to
refuse both inputs. In each case the table holds Flink's own result at that checkpoint, and the default mode fails the job if the delete could lose a value.

**Tests.** `ReplayTest.checkpointWithinAnUpdateDoesNotDeleteTheRow`, `retractionWithoutNewRowDeletesTheRow`, `stopWritesPostponedRetraction` and `restoreWritesPostponedRetraction`.

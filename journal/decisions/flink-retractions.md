# The Flink sink defers a changelog to its checkpoint, and does not interpret retractions

## Problem

Flink sends many updates as a retraction and a new row. No event proves that no new row follows, but the sink inferred it from
barriers, timers, a get before each batch of deletes, and the class names of ten operators. Each round of testing found another
counterexample. Five stayed open, as expected failures:

| Trigger | Result |
|---|---|
| The replay of a top-N sees its input in another order | A row of the failed attempt stays |
| The right row of a `LEFT JOIN` is updated and deleted | The left row is lost |
| A checkpoint separates the records of an update | Omitted columns or the whole row are lost |
| A column is added between the get and the delete | Its value is erased |
| An invalid row follows a delete, and is skipped | The deleted row stays |

## Decision

1. **A retraction is a delete.** If the sink omits columns or the table has a version column, the first retraction fails the job,
   unless `sink.retraction-mode` says what to do. Merging a retraction with its new row is an optimization that never lacks a
   delete: if the table rejects the row, the delete is sent.
2. **The tablet checks that a delete is harmless.** `WriterOptions::deletable_columns` is compared with the schema that a batch is
   encoded for, and a tablet refuses a batch of another schema version. There is no window, and no get.
3. **A query that can retract is written by a committer,** after its checkpoint has completed. The changes are the committables. A
   replay may then differ freely, so mini-batches are accepted again.
4. **The planner keeps `UPDATE_BEFORE` for a query that has deletes.** `StreamingJoinOperator` of Flink 2.3.0 increments its count
   of matches for every `UPDATE_AFTER`, and decrements it only for a retraction.

## Options that were rejected, and wrong guesses

| Option | Outcome |
|---|---|
| Declare `ChangelogMode.all()`, as first planned | Rejected after reading `analyzeUpsertMaterializeStrategy`: for such a sink the planner refuses `ON CONFLICT`, and omits the materializer that orders the changes of a key. The sink returns `all()` only to `inferSinkRequiredTraits`, which it finds on the call stack. The plan is then the one that Flink itself falls back to behind a filter. |
| Learn the input's final mode from the last `getChangelogMode` | Built, and failed four tests. The planner makes that call before it decides on `UPDATE_BEFORE`, so a `HAVING` query was not deferred, and left a stale row. `PlannerInternals` reads the plan node's field by reflection instead, which also works for a compiled plan. If a later Flink lacks the field, every sink with a key is deferred, which is safe. |
| Commit without a shuffle | Built first, and wrong: subtasks commit in any order, so a key that a source moved to another subtask within a checkpoint kept its older row. Test: `keyThatMovesToAnotherSubtaskKeepsItsOrder`. |
| Defer every updating query | A plain `GROUP BY` emits the same keys in every replay, and would lose its latency of 100 ms and need checkpoints. |
| Refuse when the job is submitted | The planner would need the cluster and a certificate, and a changelog that never retracts would be refused. |
| Keyed state, which can spill to disk | Not built. It needs a custom operator with its own handling of the final checkpoint. The committer has that, at the price of a limit on the heap. |
| Without checkpoints, write at once and fail on a restart | The attempt number restarts at 0 after a failover of the job manager, so the sink cannot see every replay. |
| Trust the boundedness of sources | Failed the tests that use `VALUES`, which Flink marks as unbounded. |

## Cost

A local job with parallelism 2 and a checkpoint each second counted 2,000,000 events into 500,000 keys, on three tablet servers.
The variants ran alternately, on a machine with a load of about 18 of 32 cores. Each run ended with the right count and sum.

| Query | 0.4.0 | Deferred, without the shuffle | Now, `sink.defer-until-checkpoint` false |
|---|---|---|---|
| `GROUP BY ... HAVING`, 3,500,000 changes | 3.8, 4.1, 4.2 s | 5.6, 4.9, 4.4 s | 3.1, 2.8, 2.6 s |
| `GROUP BY`, never deferred | 2.5, 2.2, 2.1 s | 2.1, 2.3, 1.8 s | 2.2, 2.0, 1.8 s |

With the shuffle, a second series of the first query took 4.8, 4.9 and 3.7 s, against 2.8, 3.7 and 4.2 s for 0.4.0.

A deferred row waits for its checkpoint instead of 100 ms, and the commit blocks its subtask. The waiting changes must fit in a third
of the heap. A query with deletes and a source of upserts gets a changelog normalization. By the planner's source, it has no plan if a
process table function emits its upserts and deletes.

## Tests

`RetractionTest`, `DeferredSinkTest` and `ClientTest.restrictedWriterDoesNotDeleteAnAddedColumn`. With the four mechanisms
disabled, the tests of all five triggers failed.

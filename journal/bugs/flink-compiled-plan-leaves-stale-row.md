# A compiled Flink plan bypassed the refusal of mini-batches

The [redesign of the sink](../decisions/flink-retractions.md) has replaced the code and tests below, and closed what they left open.

**Found by.** A model that tested the clients and wrote none of the code.

**Symptom.** `flink_compiled_plan_leaves_stale_row`: `COMPILE PLAN` and `EXECUTE PLAN` ran `GROUP BY ... HAVING` with
mini-batches. After a restart, five retracted rows [stayed in the table](flink-replay-leaves-stale-rows.md).

**Cause.** The refusal needs `getChangelogMode` and `getSinkRuntimeProvider` on one sink. Compilation calls only the
first, and a restored plan only the second. The refusal also read the session's setting, which a plan can override.

**Fix.** If a sink declares a key, and its query is not known to be insert-only, it searches its input for
the operators that merge a mini-batch, and refuses the job before it starts.

**Tests.** `NyalaSinkTest.compiledPlanWithMiniBatchesIsRefused` has a case for each operator.
`compiledPlanWritesOnlyTheNamedColumns` and `insertOnlyJoinMayUseMiniBatches` show what stays accepted.

**Cost.** A compiled plan of an insert-only join with mini-batches is refused too, if its sink declares a key.

## Designs that failed on paper

- Refusing at compilation misses the plans of earlier releases, and joins, which read the setting at execution.
- Refusing by the setting at execution misses aggregations, whose plan stores it.
- Refusing without a declared key too would stop every compiled insert-only join with mini-batches.

## The other checks under a compiled plan

A missing key is refused at compilation. A wrong key and `AT_LEAST_ONCE` checkpoints fail the job, and the named
columns are restored. The guess that a plan loses the named columns was wrong.

A plan stores only the name of a temporary table. If that table is declared again without its key, an updating plan
passes both this check and that for a key, because Flink does not give the plan's changelog mode to the sink. The manual
requires the key.

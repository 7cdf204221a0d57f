# A Flink join of two aggregates left rows that were not in its result

**Found by.** An independent model tester.

**Symptom.** `flink_join_condition_leaves_stale_rows`: an inner or semi join of two `GROUP BY` results, with a condition between their
values, left ten rows where Flink's own `SELECT` had one.

**Cause.** The sink asked for `UPDATE_BEFORE` only if the query's mode had `DELETE`. Flink 2.3.0 then drops it ahead of a join on the
key, without looking at the join's other conditions.

**Fix.** The sink [always asks for it](../decisions/flink-defers-every-query.md). A plan that was compiled without it is refused, unless
its updates are known to keep their rows.

**Tests.** `RetractionTest.joinOfAggregatesRetractsRowThatStopsMatching`, `DeferredSinkTest.compiledJoinWithoutRetractionsIsRefused`
and `GeneratedQueryTest`.

**Cost.** Such a join now has retractions, so it needs checkpoints if it is unbounded, and a mode if a delete can lose data.

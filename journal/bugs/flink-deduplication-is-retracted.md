# The Flink sink took the updates of a deduplication for retractions

**Found by.** An independent model tester.

**Symptom.** `flink_deduplication_is_retracted`: the usual query for the latest event of each key failed on a table with a version
column. With `sink.skip-rejected-rows`, a rejected update deleted the stored row.

**Cause.** The planner declares `DELETE` for every deduplication that keeps the last row, so the sink asked for `UPDATE_BEFORE`, and
then treated it as a possible delete.

**Fix.** `PlannerInternals.analyzeInput` reads the plan. If only projections follow a deduplication, an aggregation or a changelog
normalization, and its key is the table's, each `UPDATE_BEFORE` has an `UPDATE_AFTER`, and the sink ignores it.

**Tests.** `RetractionTest.deduplicationByTheKeyHasNoRetraction` and `updateWithoutRetractionsNeedsNoOption`.

**Cost.** The sink reads more private fields of the planner. If they are missing, it treats every query as retracting.

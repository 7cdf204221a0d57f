# Spark pushed down more than the servers accept

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** `spark_pushdown_exceeds_limits`: 1,040 aggregates, or 4,100 composite keys joined by `OR`, failed the query.

**Cause.** The connector checked only the depth of a filter.

**Fix.** `FilterBudget` counts the expressions and values of all pushed filters of a scan, and `PushedAggregation` the
aggregates and group columns. Spark evaluates what does not fit.

**Tests.** `NyalaDataSourceTest.filtersBeyondTheServersLimitsAreNotPushedDown` and
`aggregationBeyondTheServersLimitsIsNotPushedDown`.

**Cost.** 1,000 of the 20,000 expressions are reserved for aggregates. The bytes of a filter's values are not counted.

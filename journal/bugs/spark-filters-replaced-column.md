# Spark filtered a replaced column by the rules of the old type

**Found by.** A lead from a model that read the connector, reproduced by the model that fixed it.

**Symptom.** A view was loaded with an `INT` column, which was then replaced by a `DOUBLE` one. `SELECT id ... WHERE
amount > 1.5` returned the row with 1.25, as did `amount < 1.1`, and `amount >= 1.1` omitted it.

**Cause.** Spark fits a constant to the type that it knows, so it pushed down `amount > 1`. The connector compared only
the types of the result with the table's, and a filtered column need not be in the result.

**Fix.** Once the snapshot is fixed, the driver also compares the types of the columns of pushed filters and aggregates,
and refuses the query as it does for a result column. A replacement after the snapshot fails the scan itself.

**Not refused.** A replacement of the same type. A new query reads a new snapshot and finds the table and its columns by
name, so its rows are those of a new `load()`.

**Test.** `NyalaDataSourceTest.queryOfColumnWithAnotherTypeIsRefused`.

**Cost.** One more request to a master for each scan with a pushed filter or column aggregate. A declared schema with
another type, such as `INT` for `int64`, can no longer be filtered; it never could be read.

**Left open at first.** Spark replaces `amount = 1.25` on an `INT` by false, and removes the scan before it calls the connector. Only
the analysis sees that filter. A check there would ask a master for every step that builds a `DataFrame`, and would fail
queries of cached data, so it was not built. `knownIssueSparkEliminatesFilterOnColumnWithAnotherType` shows it.

**Review.** A model that tested this fix and wrote none of the code found that it refused correct filters on a temporary
view's `VARCHAR` or `CHAR` column. Spark replaces those types by `STRING` only in the result's schema; the check now does
the same. Test: `columnWithDeclaredLengthIsFiltered`.

## The later fix of the folded filter

`ColumnTypeCheck` is a plan normalization rule, which Spark runs once per query and before the optimizer. That removes both objections:
the steps that build a `DataFrame` do not run it, and it checks the plan with its cached parts replaced. It skips the cache manager's
lookups, or a stale view could not be dropped. Its check precedes the snapshot, so the scans repeat it for the same columns.

**Tests.** `filterThatTheOldTypeDecidesIsRefused` and `replacedColumnFailsAnOptimizedQueryButNotCachedData`.

**Cost.** Up to two more requests to a master for each table of a query. A query that names such a column is refused even if the optimizer would prune it.

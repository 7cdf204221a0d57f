# SQL took a correlated subquery for a constant

**Found by.** An independent model tester, with `sql_correlated_name_binds_to_alias`.

**Cause.** A subquery counted as uncorrelated if it bound alone. In `QUALIFY`, a name binds to an outer column before an alias of its own `SELECT`. Of 15
forms that were tried, in `WHERE`, `HAVING`, the select list, windows, lambdas and `ORDER BY`, no other clause bound in both ways with different results.

**Fix.** Such a subquery is left to DuckDB if anything else in the statement may define that name. The common `QUALIFY row_index = 1` keeps its pushdown.

**Test.** `test_outer_column_hides_alias_in_qualify`.

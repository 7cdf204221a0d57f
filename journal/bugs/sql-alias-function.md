# `alias()` returned the text of the rewritten statement

**Found by.** A lead from a model that read the SQL rewrite, reproduced by the model that fixed it.

**Symptom.** `alias(sum(id))` gave `sum(CAST(nyala:aggregate2 AS HUGEINT))`, and `HAVING alias(count(*)) =
'count_star()'` no rows. With a pushed filter, `alias(id)` gave `alias(id)` instead of `id`.

**Cause.** The function returns its own alias, or else the text of its argument. The rewrite gives each select item an
alias, and replaces aggregates.

**Fix.** A statement that calls it is not rewritten. No macro of DuckDB 2.0.1 calls it.

**Test.** Four cases of `test_rewrite_keeps_result` in `tests/python/test_sql_equivalence.py`.

**Cost.** Such a statement pushes down only projections and simple filters.

# The SQL rewrite changed results

Found by models that tested SQL and the clients and wrote none of the code, partly with random nested statements.

Each case gave a result other than DuckDB's, without an error. The rewriter resolved names and moved expressions by
rules that fit only simple statements. Its last check compared only column names and types. The fixes leave the doubtful
form to DuckDB.

| Script | Cause | Fix |
|---|---|---|
| `join_filter_from_anti_join_side` | Names were looked up in the hidden side of `SEMI` and `ANTI` joins. | `FromClause` tracks the visible relations of the `SELECT` and of each join. |
| `using_column_filters_first_table` | The first table of `FROM` was taken for the left side of every `USING`. | It is decided for each join. |
| `top_rows_ignore_subqueries` | An aggregate in a subquery can be the outer `SELECT`'s. A subquery was evaluated by the rewrite and again by DuckDB. | No top rows with such a correlated subquery, or with one in a key; no `abs` or `ceil` of one. |
| `offset_after_parenthesized_limit` | DuckDB prints two modifiers as one clause. | Such a statement is not rewritten, and takes no parameters. |
| `repeated_subquery_in_rollup` | Equal subqueries got sources of different names. | If a key has a subquery, only `FROM` and `WITH` are rewritten inside. |
| `subquery_ignores_table_alias` | A source kept its table's name. | It takes the name of each reference. |
| `sql_equal_keys_merge_grouping_sets` | `a > 1` and `1 < a` became one key. | No partial aggregates in that case. |
| `sql_outer_aggregate_groups_inner_table` | Any aggregate call made a `SELECT` a grouping one. | It must have a column of that `FROM`, or none at all. |
| `sql_row_number_name_mismatch` | DuckDB renames a repeated column. | Outer bounds are ignored if names repeat. |
| `sql_try_ignored` | The servers do not overflow where `TRY` expects it. | No partial aggregates with `TRY`. |
| `sql_variant_constant` | Any constant was cast to `DOUBLE`. | Only numbers are. |
| `sql_many_in_subqueries_refused` | An error: the limit on a scan's values was not checked. | The client evaluates the lists that exceed it, for `scan()` too. |

Reading the code showed two more: a name in the condition of a join of other tables became a computed key of the source,
and a bound on `row_number()` was pushed below `USING SAMPLE`, which comes before `WHERE`.

**Tests.** `test_rewrite_keeps_result` and `test_random_nested_statements` in `tests/python/test_sql_equivalence.py`.

**Cost.** These forms read more rows.

**Review.** A model that tested this fix and wrote none of the code found `rollup_by_alias_of_subquery`: a subquery
that is a key of `ROLLUP` by its alias or number kept its value in the total row, where it was repeated. The check for
subquery keys did not see select items. With several grouping sets, a subquery in any item now keeps the subqueries of
those clauses as they are, so they read more rows. Two cases of `test_rewrite_keeps_result` show it. The bound below
`USING SAMPLE` had no test, and now has `test_row_number_bound_applies_after_sample`.

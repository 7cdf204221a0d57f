# Four rewrites of SQL assumed more than the syntax tree shows

**Found by.** An independent model tester, with `sql_query_table_ignores_common_table`, `sql_decimal_in_subquery_differs` and `sql_ignores_ctrl_c`.

| Symptom | Cause | Fix |
|---|---|---|
| `query_table('customers')` read the stored table, and not the common table of that name | Only `BASE_TABLE` nodes counted as references | A statement with a common table is rewritten only if all of its table functions are known to read no relation |
| `amount IN (SELECT sum(price) ...)` selected other rows than DuckDB | The common type of `IN` gives up fractional digits to stay within 38. That was checked only for a list's own type. | The test stays in DuckDB if the two types need more than 38 digits |
| `ORDER BY alias.id` sorted by the column, if the table's alias was `alias` | DuckDB reads that as the select item | The key stays in DuckDB, as for a bare name that both have |
| Ctrl-C during a subquery ran the statement again | DuckDB turns the exception into text, and the rewrite took it for a constant that had failed | A scan records `KeyboardInterrupt` and `SystemExit` as it records its own errors |

**Test.** Seven cases of `test_rewrite_keeps_result` in `tests/python/test_sql_equivalence.py`, and
`test_exception_of_a_signal_handler_ends_the_statement` in `test_sql_execution.py`.

**Cost.** Those statements push less down.

**Wrong guess.** That a list of literals rounds the column in the same way. DuckDB keeps the column's scale there, and fails if a literal does not fit.

**Review.** An independent model tester found the same rounding in `(price, id) > (1.005, 5)`, with `sql_row_comparison_of_wide_decimal_differs`. A row comparison now has the same check.

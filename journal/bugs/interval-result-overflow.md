# DuckDB's Arrow export changed values

Found by a model that tested SQL and wrote none of the code, with `interval_result_overflow`.

**Symptom.** An interval of 4,000,000 hours became negative. So did a large `UHUGEINT`; `TIMETZ` lost its offset; `BIT`,
`BIGNUM` and `VARIANT` came as internal bytes.

**Cause.** DuckDB's export multiplies microseconds by 1,000 without a check, and has no faithful form of the other types.
The overflow cannot be detected reliably in the exported value.

**Fix.** `sql/result_types.py` adds a projection, also inside lists, maps and structs. It moves whole days out of the time
part of an interval that would overflow, casts `UHUGEINT` to the exported decimal with a check, and the others to text.

**Test.** `test_result_keeps_values_that_arrow_export_would_change` in `tests/python/test_sql_isolation.py`.

**Cost.** Those four types are strings in a result, and a `UNION` value with a member of any of the six is refused.

**Review.** A model that tested this fix and wrote none of the code found `comment_after_semicolon_refused`: with a
converted column, `SELECT ...; -- comment` was a syntax error, since DuckDB nests the text in a subquery. `nyala serve` had
always refused it, for the same reason, and the read-only check refused `; PIVOT ...`. `parse_statement` now cuts the text at the
semicolons around the statement, before it checks it. `test_semicolons_and_comments_do_not_change_result` shows it.

# Backticks bypassed the read-only SQL's list of functions

**Found by.** An independent model tester, with `backticks_bypass_sql_function_list`.

**Symptom.** In a statement with `PIVOT`, `` `glob`(...) `` and `` `json_serialize_plan`(...) `` ran, and the second created a
directory in the spill directory. DuckDB's own settings still refused other paths.

**Cause.** DuckDB gives no syntax tree of such a statement, so its tokens are checked. That check knew two spellings of a name, and
took any other token for harmless. DuckDB 2.0.1 has a third.

**Fix.** The check is inverted. The token before `(` must be a plain word, a name in double quotes, or a symbol from a fixed list.
Refusing only backticks, as had been done for `U&`, would have left the next spelling open.

**Test.** Two cases of `test_statement_with_effects_is_refused` in `tests/python/test_sql_isolation.py`.

**Cost.** Beside a `PIVOT`, a harmless function cannot be written in backticks either.

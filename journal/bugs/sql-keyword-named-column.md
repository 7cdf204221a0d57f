# A column named like a keyword function was read as that function

Found by a model that tested SQL and wrote none of the code. Its scripts were lost, so about 100 statements with such
names or with `unnest` were compared with DuckDB on a local copy. Twelve differed.

**Symptom.** `FROM visits, logins WHERE day < current_date` compared with today's date, although `logins` has that column.
`SELECT (SELECT max(current_user)) FROM logins LIMIT 1` saw one row. `SELECT unnest({'g': id}) ... ORDER BY g` sorted by
the field instead of the table's `g`. `current_query()` gave the rewritten text.

**Causes.** DuckDB parses these keywords as columns, and calls the function only if no such name is in scope. The rewrite
looked for the name in one table only. It also detects a correlated subquery by binding it alone, which succeeds for a
keyword. For `unnest`, it kept the output name by adding it as an alias, and an alias takes precedence in `ORDER BY`.

**Fix.** A keyword counts as shadowed if a table has that column, or if the statement has the word anywhere but in a column
reference. It is then no constant, and no part that has it is bound or evaluated alone. A statement is not rewritten if an
added alias equals a name that its `SELECT` refers to, or if it has `current_query`.

**Wrong guess.** `unnest` was suspected of changing row counts below a pushed limit, aggregate or join filter. About 55
such statements were right. **Rejected.** Not rewriting any statement with a shadowed keyword would lose the pushdown of
`GROUP BY user`.

**Test.** `test_rewrite_keeps_result` in `tests/python/test_sql_equivalence.py`.
**Cost.** DuckDB evaluates subqueries, arithmetic and `CASE` over a column with such a name, and so reads more rows.

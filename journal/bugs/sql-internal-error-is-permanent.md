# One internal error of DuckDB failed all later statements

Found by a model that tested the clients and wrote none of the code, with `sql_fatal_error_is_permanent`.

**Symptom.** After a valid join hit an internal error, every statement of that client or of `nyala serve` failed with
"database has been invalidated".

**Cause.** Statements share two DuckDB databases, and such an error invalidates a database for good.

**Fix.** `Database.create_connection` runs `SELECT 1`, and opens a new database if that fails. Reacting to the error's class
was rejected, since an error that crosses the Arrow stream loses it.

**Test.** `test_internal_error_does_not_fail_later_statements` in `tests/python/test_sql_isolation.py`.
**Cost.** One trivial query for each connection. **Limit.** Statements that other threads of the same client are running
at that moment can fail too.

# One statement ended `nyala serve` for all users

Found by a model that tested access control and wrote none of the code, with `serve_crashes_on_one_statement`.

**Symptom.** A JSON text nested 200,000 deep, cast to `VARIANT`, ended the server with SIGSEGV.

**Cause.** DuckDB recurses without a limit, and all statements ran in the server's process. Refusing that one type would
have left every other crash of DuckDB, and the kernel's kill of a process that exhausts memory.

**Fix.** Every call of DuckDB, also to describe a statement or bind its parameters, runs in a worker process that serves
one request at a time (`flight/worker_pool.py`). A worker's end fails only its request. A worker is killed when its stream
is dropped, and exits with the server.

**Tests.** `test_crash_of_worker_ends_only_its_statement`, `test_deep_variant_does_not_end_other_statements` and
`test_worker_ends_with_its_stream_and_with_the_server` in `tests/python/test_sql_isolation.py`.

**Cost.** One Python process for each statement in progress, of which up to 16 stay when idle. A statement that finds no
idle one waits for its start. Results are copied through a socket. `client.sql()` still runs DuckDB in its caller's process.
The same statement therefore ends that process, or `nyala sql`: casts of the value to `VARCHAR` and to `JSON` both crash in
plain DuckDB 2.0.1, as its Arrow export does.

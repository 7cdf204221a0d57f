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

**Review.** A model that tested this fix and wrote none of the code found `open_cursors_hold_unbounded_workers`: 12
cursors that had read one batch held 1,154 MiB, against 65 MiB in 0.3.0, and nothing limited their number. Now at most 64
workers are busy. A further request ends the result that has been unread the longest, if that is 60 s or more, so that
forgotten cursors cannot block the server. Otherwise it waits 10 s and is refused. `test_request_past_worker_limit_is_refused`
and `test_longest_unread_result_is_evicted_at_worker_limit` show it. A worker still takes about 100 MiB and 1 s to start, so
the script, which allows 40 MiB for each of 12 cursors, still reports that. Sharing workers would give up the isolation. Forking
them from one process would share the 64 MiB of imports, but those imports start 32 threads, which makes a fork unsafe.
`test_known_issue_open_result_takes_little_memory` is the expected failure for the memory. The crash of `client.sql()` was
[fixed later](nested-value-crashes-client.md).

A worker's anonymous memory is 32 MiB after `import nyala`, 64 MiB with the SQL modules and 79 MiB with both databases, so no trimming reaches 40 MiB. Spooling results to
disk was not built: it frees a worker only for a result that fits the spool, and needs a limit of its own.

**Review.** A model that tested the limit and wrote none of the code found `disconnected_statements_block_serve`, an outage
that the limit caused: 64 clients timed out on a long aggregate and disconnected, and the server refused `SELECT 1` until an
aggregate ended. A request kept its permit while it waited for its worker, and only a failed send showed that the client had
gone. Every such wait now checks the call's cancellation twice a second, and a cancelled call stops its worker.
`test_worker_ends_if_call_is_cancelled_before_first_batch` shows it. The cost is one `poll` call for each batch.

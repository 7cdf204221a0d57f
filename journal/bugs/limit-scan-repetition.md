# A scan with a limit gave other rows each time

Found by two models that tested histories and clients and wrote none of the code, each with a script named
`limit_scan_repetition`.

**Symptom.** `scan(timestamp=T, limit=5)` gave one set of rows per tablet server.

**Cause.** The limit kept the rows that arrived first. So did a limit on groups, a limit behind a filter that Python
evaluates, `Dataset.head`, and the choice among top rows that tie.

**Fix.** The client core gives every scan of rows with a limit the repeatable order, which covers C, Java, tokens and
the command line. A limit on groups keeps the lowest keys, across all hash ranges if the merge is split. The primary
key breaks ties of `order_by`. A scan of changes has no order on the servers, so it refuses a limit.

**Tests.** `ScanLimitTest.*`, `test_limit_keeps_the_same_rows`.

**Cost.** A scan with a limit reads tablet after tablet, with bounded read-ahead, and sorts each page. A large limit,
or a selective filter, is therefore slower. Top rows also read the key columns.

**What remains.** SQL's `LIMIT` without `ORDER BY`, and its ties, are DuckDB's choice, as SQL allows.

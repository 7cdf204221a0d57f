# A deeply nested value ended the process that called `client.sql()`

**Found by.** The review of [the same crash in `nyala serve`](serve-crashes-on-one-statement.md).

**Cause.** DuckDB recurses once for each level of a JSON or `VARIANT` value. Of 21 expressions on a text nested 200,000 deep, the cast to `VARIANT`
and `json_contains` crashed. The text can be a stored cell, so one writer could end the programs of all readers.

**Fix.** A statement that may reach such code runs in a worker process of `nyala serve`'s kind (`sql/stack_usage.py`). Only the functions that were seen
not to recurse are exempt, so a new function of DuckDB is isolated too. No other type has a depth that the data decides.

| Rejected | Reason |
|---|---|
| A worker for every statement | 1 s for each `nyala sql`, and a copy of every result |
| A larger stack | A cell of 32 MiB has 16 million levels, and DuckDB starts its own threads |
| Refusing `VARIANT` | Misses `json_contains`, and breaks working statements |

An independent model tester found that the worker did not start if the program had added this package to `sys.path`. It now inherits that list
(`test_worker_finds_the_modules_of_its_parent`). [A relative entry](sql-worker-loads-another-installation.md) needed a second fix.

**Cost.** The first such statement of a client takes about 1 s longer, and its worker keeps 100 MiB until the client is closed. An unknown crash of
DuckDB in another statement still ends the caller.

**Test.** `test_deeply_nested_value_does_not_crash_caller`, formerly an expected failure.

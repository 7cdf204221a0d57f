# A stale client's write differed from a current client's

Found by a model that tested the Python client and wrote none of the code. Its script was lost, so 30 writes after each of 21
alterations were compared between a stale and a current client. Changes of ranges alone showed no difference. Whether one
of these four is the original case is unknown.

| Symptom | Cause | Fix |
|---|---|---|
| After a `float64` column became a decimal, `Decimal("1E+23")` was stored as 99999999999999991611392 | Only `float32` cells counted as possibly rounded | So do `float64` and decimal cells, unless they came from Arrow data |
| 500 was rejected after an `int8` column became `int64` | The binding did not count it as invalid, so no newer schema was fetched for its conversion | It checks the range |
| After key columns exchanged names, a valid row had "no range" | The key was encoded for the former schema, and no tablet saw it | That verdict waits for a description as new as the lookup |
| A blocking write failed with `InvalidArgument` after the alteration had returned | The core has only the converted cells | `Table.write` converts the rows again if none is applied and the description has changed |

**Rejected.** Writing only the rejected rows again would reorder two rows of one key. A `Writer` does not repeat a write for
the same reason.

**Tests.** `test_stale_blocking_write_*` and `test_stale_client_does_not_convert_a_value_twice` in
`tests/python/test_write_integrity.py`. The tests of the refusal now use a `Writer`.
**Cost.** A stale `Writer`, or a stale C++, C or Java write of values, also fails once after a `float64` or decimal column was replaced.

# A stale client converted values twice, and mixed up key columns

Found by a model that tested the Python client and wrote none of the code, with `stale_column_type_write` and `stale_key_names_get`. The tests are in `tests/python/test_write_integrity.py`.

**Symptom.** After a column was replaced by one of another type, a stale client stored 0.1 as 0.10000000149, and noon
as 13:00. After two key columns exchanged names, its `get()` returned the row of the reverse key.

**Cause.** Values were converted for the cached schema, and the resulting cells were reused for the new one.

**Fix.** Cells of a date or timestamp column are refused for another type, and so are float32 cells unless they came
from Arrow data, whose conversions are exact. `get()` starts again if the key's names have changed.

**A twin, found by reading.** A stale *write* was encoded again under the exchanged names, but stayed queued for the
tablets of its first keys, which do not check their partitions. It is now refused.

**Tests.** `test_stale_client_does_not_convert_a_value_twice`, `test_stale_client_follows_an_exchange_of_key_names`.
**Cost.** Such a write fails once, even where the second conversion would have been right.

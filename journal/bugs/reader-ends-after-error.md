# A failed stream looked complete, or lost its exception

Found by a model that tested the Python client and wrote none of the code, with `reader_ends_after_error` and `stream_error_becomes_invalid_argument`. The tests are in `tests/python/test_write_integrity.py`.

**Symptom.** After `Unavailable`, the next read of a scan reported its end. Ctrl-C during `upsert(scan)` raised
`InvalidArgument`.

**Causes.** A generator that has raised is exhausted. The Arrow C stream interface carries only an error number and a text.

**Fix.** `FinalErrorIterator` repeats the error, for scans, datasets and SQL results. A write reads a `Scan` or a
pyarrow reader in Python; other streams still go through the C interface, and fail with `InvalidArgument`.

**Tests.** `test_reader_keeps_failing_after_an_error`, `test_exception_of_a_stream_keeps_its_class`. **Cost.** None.

# A writer's block did not wait after sys.exit()

Found by a model that tested the Python client and wrote none of the code, with `writer_block_system_exit`. The tests are in `tests/python/test_write_integrity.py`.

**Symptom.** `sys.exit(0)` inside `with table.writer()` ended the process with status 0 and most rows unwritten.

**Cause.** The exemption for Ctrl-C covered every `BaseException`.

**Fix.** Only `KeyboardInterrupt` skips the wait. A closed generator and an exit with status 0 are no failures, so
they also raise an unreported row error.

**Tests.** `test_block_that_is_left_by_a_base_exception_waits`, `test_block_that_is_left_without_a_failure_raises_row_errors`.
**Cost.** An exit during an outage takes up to the writes' timeout.

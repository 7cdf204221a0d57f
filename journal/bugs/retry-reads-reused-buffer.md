# A retry read the caller's buffers again

Found by a model that tested the Python client and wrote none of the code, with `retry_reads_reused_buffer` and `exit_abort_numpy_write`. The tests are in `tests/python/test_write_integrity.py`.

**Symptom.** After `OutcomeUnknown` and an added column, `retry()` stored what the DataFrame held by then. Separately, a
process aborted at exit while writes of NumPy data were in progress.

**Cause.** A write kept its zero-copy source until its end, to encode it again for a newer schema. The client's thread
then released it, which needs the GIL, and an exiting interpreter ends such a thread inside a destructor.

**Fix.** A later encoding starts from the first one (`EncodedRowSource`), and the calling thread releases the source.
Only a write whose rows do not fit the cached schema keeps it, until the masters have confirmed that schema. Ctrl-C
within that round trip still leaves the buffers borrowed.

**Rejected.** A deep copy of the Arrow data costs every write. A copy at the timeout misses Ctrl-C.

**Tests.** `test_retry_applies_the_original_rows_after_an_alteration`, `test_pending_write_holds_no_buffer_of_the_caller`.
**Cost.** One allocation and a copy of the column names per write; less memory while it is in flight.

**Review.** A model that tested the fix and wrote none of the code still saw the abort in 20 of 190 runs with one invalid row per frame,
since such writes keep their source. The binding now hands every released source back to a Python thread (`BorrowRows`).

**The rest.** Rows that do not fit the cached schema are now copied in the call (`ArrowBufferCopier`), so no write keeps a
buffer of its caller, and `BorrowRows` is gone. Only such writes pay for the copy. Chunks that share a dictionary share
its copy, which would otherwise be quadratic. Test: `test_write_that_awaits_a_newer_schema_has_copied_the_buffers`.

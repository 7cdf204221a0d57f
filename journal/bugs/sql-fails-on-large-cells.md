# SQL failed on rows whose cells exceed 256 KiB

**Found by.** An independent model tester, with `sql_fails_on_large_cells`.

**Cause.** DuckDB exports 8,192 rows at a time, and a column with 32-bit offsets holds 2 GiB.

**Fix.** DuckDB exports 64-bit offsets. `sql/arrow_export.py` splits a batch above 2 GiB, and narrows the offsets, so results keep their types.
The first version used `Array.cast`, which has no kernel for unions; nested arrays are now assembled from their buffers.

**Rejected.** A lower row count only moves the limit. Results with `large_string` would change the types that programs and JDBC see.

**Cost.** One pass over the offsets of each text column. A batch above 2 GiB is copied once.

**Test.** `test_batch_above_the_size_of_offsets_is_split`, with a lowered limit. The script, which sorts 2.2 GiB, passes.

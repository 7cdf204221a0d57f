# An unreadable Parquet column was not named

Found by a model that tested imports and exports and wrote none of the code, with `k20_null_fixed_size_array`.

**Symptom.** DuckDB's `INTEGER[2]` with a null gave pyarrow's "Length spanned by list offsets", without the file or
the column.

**Cause.** pyarrow cannot read such a column, and the command passed its message on.

**Fix.** After a read error, the columns are read one by one, and the message names the file, the column and the
remedy. Errors of compressed text name their file too. The column is still refused, as documented.

**Tests.** `test_unreadable_parquet_column_is_named` in `tests/python/test_file_values.py`. **Cost.** One more pass
over a file that fails.

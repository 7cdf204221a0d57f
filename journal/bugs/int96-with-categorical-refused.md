# INT96 beside a categorical column was refused

Found by a model that tested imports and exports and wrote none of the code, with `int96_with_categorical_refused`.

**Symptom.** "Added column's length must match record batch's length".

**Cause.** Three readers were paired batch by batch, but pyarrow ends a batch at a row group if it reads a dictionary
column.

**Fix.** The INT96 readers deliver exactly as many rows as the main batch has.

**Tests.** `test_int96_beside_a_categorical_column` in `tests/python/test_file_values.py`. **Cost.** None.

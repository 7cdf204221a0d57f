# `file_id` collided with the generated key

Found by a model that tested imports and exports and wrote none of the code, with `keyless_file_id_column`.

**Symptom.** Without `--primary-key`, a file with a column `file_id` or `Row Number` was refused, or lost that column.

**Cause.** The inference matched the file's names loosely against `_file_id` and `_row_number`.

**Fix.** It no longer does. A file that has exactly one of those two names is refused before the table is created.

**Tests.** `test_column_with_a_name_like_the_generated_key` in `tests/python/test_file_values.py`. **Cost.** None.

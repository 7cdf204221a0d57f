# Parquet text of the type `string_view` could not be imported into a number column

**Found by.** A model that fixed the import's decimal separators, with a test of each string type.

**Symptom.** The import stopped with `Function 'starts_with' has no kernel matching input types (string_view)`.

**Cause.** The texts reached the parser in their stored type, which pyarrow's string functions do not accept.

**Fix.** `convert_stored_values` casts them to `large_string`. **Cost.** One copy of such a column.

**Test.** `test_parquet_string_views_are_parsed` in `tests/python/test_file_ambiguities.py`.

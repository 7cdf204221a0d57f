# An export's escaped header could not be imported

Found by a model that tested imports and exports and wrote none of the code, with `csv_export_header_escaped`.

**Symptom.** The column `@timestamp` came back as `'@timestamp`. An exported integer column `__index_level_0__` came
back as nulls.

**Cause.** The import unescaped only data cells, and took that name for a pandas index in any Parquet file.

**Fix.** The header is unescaped before the key is searched, and an export has no pandas index.

**Tests.** `test_escaped_column_name` in `tests/python/test_file_structure.py`, and
`test_options_change_only_their_part_of_a_definition` in `tests/python/test_exports.py`. **Cost.** None.

# Invalid UTF-8 in an ignored Parquet column gave a traceback

**Found by.** A model that reviewed the import's fixes and wrote none of the code.

**Symptom.** An import of `12.000` failed if an ignored string column had both `1,2` and bytes that are not UTF-8.
A float column gave a traceback, and an integer column rejected the rows.

**Cause.** The search for decimal commas inferred that column's type, which decodes its texts. pyarrow's reader does not validate them.

**Fix.** The search validates them first. A column with such a text is no number column.

**Test.** `test_ignored_column_with_invalid_utf8_is_no_number_column` in `tests/python/test_file_ambiguities.py`.
**Cost.** One validation of an ignored column that has decimal commas.

# Nested Parquet times were changed

Found by a model that tested imports and exports and wrote none of the code, with `k5_nested_parquet_times`.

**Symptom.** In a list, INT96 lost its nanoseconds or its year, an interval became Base64, and a duration lost its
unit. A pandas period and a Spark interval became bare integers.

**Cause.** Only top-level columns got a special reading, and the metadata of pandas and Spark was ignored.

**Fix.** Every leaf is decoded by its own encoding (`parquet_encodings.py`), and the nested value is rebuilt. Spark's
intervals get their unit. Periods and VARIANT are refused. An integer column still takes the stored integer of a
period or interval, as documented. DuckDB's infinite TIMESTAMP_NS stays infinite.

**Tests.** `test_nested_times_keep_their_precision_and_unit` and the four tests after it in
`tests/python/test_file_values.py`. **Cost.** Nested INT96 columns are read three times, as top-level ones are.

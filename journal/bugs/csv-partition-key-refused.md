# A CSV directory was refused if it supplied a key column

Found by a model that tested imports and exports and wrote none of the code, with `csv_partition_key_refused`.

**Symptom.** `day=2027-01-08/part-0.csv` had "no header" for the key `(id, day)`.

**Cause.** The header had to name every key column.

**Fix.** It must name only those that the path lacks. If none remain, it is found as in a file without a key.

**Tests.** `test_directory_supplies_a_key_column_of_a_csv_file` in `tests/python/test_file_structure.py`. **Cost.**
None.

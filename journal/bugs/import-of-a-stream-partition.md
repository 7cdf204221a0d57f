# The import of one partition of a Spark stream stored the files of failed batches

**Found by.** An independent model tester, with `stream_partition`.

**Symptom.** Importing `out/day=1` stored rows twice, with exit status 0. Importing `out` did not.

**Cause.** `_spark_metadata` was looked for only in the given directory and below it.

**Fix.** The search goes up through the directories that are named like partitions. It stops at any other, because the stream does not write there, and its log would hide
every file. A file that the user names is still imported.

**Test.** `test_uncommitted_files_of_a_spark_stream_are_left_out` in `tests/python/test_file_layouts.py`.

# A small Parquet file needed gigabytes

Found by a model that tested imports and exports and wrote none of the code, with `parquet_import_memory`.

**Symptom.** 65,536 rows of five distinct values of 16 kB were decoded as one batch.

**Cause.** The batch size came from the encoded size of the row groups.

**Fix.** The import reads each dictionary first, and limits a batch to 64 MiB if every row had the longest value. It
then slices the batch by its decoded size.

**Wrong guess.** Reading one row does not load the dictionary if that row is a null list. **Limit.** The expansion of
DELTA_BYTE_ARRAY, and of lists whose lengths vary widely, is not bounded.

**Tests.** `test_repeated_long_values_are_decoded_in_small_batches` in `tests/python/test_file_values.py`. **Cost.**
The first page of each text column chunk is read twice. One very long dictionary value makes all batches of its file
small.

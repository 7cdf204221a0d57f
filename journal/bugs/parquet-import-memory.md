# A small Parquet file needed gigabytes

Found by a model that tested imports and exports and wrote none of the code, with `parquet_import_memory`.

**Symptom.** 65,536 rows of five distinct values of 16 kB were decoded as one batch.

**Cause.** The batch size came from the encoded size of the row groups.

**Fix.** The import reads each dictionary first, and limits a batch to 64 MiB if every row had the longest value. It
then slices the batch by its decoded size.

**Wrong guess.** Reading one row does not load the dictionary if that row is a null list.

**Tests.** `test_repeated_long_values_are_decoded_in_small_batches` in `tests/python/test_file_values.py`. **Cost.**
The first page of each text column chunk is read twice. One very long dictionary value makes all batches of its file
small.

**DELTA_BYTE_ARRAY and lists.** The footer does not bound these either: 10,000 values of 16 kB were one batch of 160 MB. Such files
are now read from one row up, doubling to at most 512 rows or 4 MiB by the previous read's size. Test:
`test_memory_is_bounded_where_the_footer_hides_the_decoded_size`. Reading 2,000,000 rows of 16 columns took 1.56, 1.62 and 1.66 CPU
seconds on one thread, instead of 1.08, 1.19 and 1.14 on many (0.2 s of wall time). Other files are read as before.

**Failed.** With an Arrow dictionary column, each read copies the dictionary: 200,000 rows took over 13 s instead of 0.1 s. Such
files keep the large reads. A strict bound from the column chunk's size would allow only a few rows per read.
**Limit.** Those files, and 512 very long values that directly follow short ones.

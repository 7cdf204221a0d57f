# The files of one import disagreed silently

Found by a model that tested imports and exports and wrote none of the code, with `files_disagree_silently`.

**Symptom.** Dollars from one file and euros from another went into one column. With a Parquet file of integers, a CSV
file's `00123` became 123.

**Cause.** The currency was chosen from the first block of each file, and a stored type overrode the findings of text
files.

**Fix.** Currency signs are counted over all files of the import. A column is text if any text file needs that. The
decimal separator and the order of day and month stay properties of each file, because files from two locales are each
right.

**Tests.** `test_most_common_currency_is_that_of_all_files` and `test_text_file_widens_the_type_of_a_parquet_file` in
`tests/python/test_file_values.py`. **Cost.** One more pass over all files for each column with a currency or percent
sign.

# `1.000` was read as 1 beside a column with decimal commas

**Found by.** A model that tested the clients and wrote none of the code.

**Symptom.** In a file with tabs, the prices `1.299,50` and `19,99` were read correctly, but the quantities `1.000` and
`12.000` as 1 and 12.

**Cause.** Each column chooses its separator alone. If no value decided, only semicolons made `1.000` ambiguous.

**Fix.** It is also ambiguous if another column of the CSV file is read as floats or decimals, and has decimal commas in
the first block. The import asks for `--decimal-separator`, as it does when another file has them.

**Rejected.** Adopting the other column's separator is a guess, since columns can come from different programs. Text
columns do not count, because `1,2` may be a list, and an export with such a column must be imported again.

**Test.** `test_decimal_comma_of_another_column_makes_points_ambiguous` in `tests/python/test_file_ambiguities.py`.

**Cost.** The first block is parsed once more if a column is undecided. **Limit.** Commas that appear only after 4 MiB,
or in the strings of JSON or Parquet, do not count; `1.000` then has its documented reading, 1.

**Review.** A model that tested this fix and wrote none of the code found that `1.234.567` or `1.299,00` in an integer
column did not count, so `12.000` beside it was still 12. Every number column counts now. Test:
`test_integer_column_makes_points_ambiguous`.
It also found that `--create` takes a text column of `1,2` and `3,4` for floats, so such an export is refused, and neither
separator imports it correctly. The message now also names `--column NAME:string`.

**Limit removed.** 12 was still stored if the commas came after 4 MiB, were in JSON or Parquet strings, in an ignored
column, or in another column of another file. The two searches, of the first block and of the same column in other files, are now
one: of all number columns of all files, at most once per import, and only if an undecided column has a value such as `12.000`. An
ignored column has no type, so it counts if all of its texts are numbers. Counting every ignored column was rejected, since
`192.168.100.200` and a list that starts with `1,2` would refuse ordinary files.

**Tests.** `test_decimal_comma_anywhere_makes_points_ambiguous` replaces the expected failure, and
`test_column_without_decimal_commas_leaves_points_decimal` shows what still loads.

**Cost.** An ignored column of nothing but `1,2` and `3,4` now makes such a file need `--decimal-separator`. Without that option,
files with a column of prices such as `1.459` are read once more. Reading and converting, on 3 threads of a busy machine, in
alternating runs:

| File | Before | After |
|---|---|---|
| CSV, 2 million rows, 68 MB | 1.1, 1.0, 1.6 s | 1.2, 1.4, 2.7 s |
| JSON Lines with the prices as strings, 300,000 rows, 19 MB | 7.4, 8.1, 7.6 s | 12.3, 13.1, 13.5 s |

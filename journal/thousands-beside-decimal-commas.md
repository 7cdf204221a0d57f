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

**Still open.** The limit above, and commas in a column that `--ignore-unknown-columns` leaves out:
`test_known_issue_unexamined_decimal_comma_makes_points_ambiguous`.

# `3.750` depended on its block

Found by a model that tested imports and exports and wrote none of the code, with `last_row_thousands_separator`.

**Symptom.** In a column with `1.234,5`, a last row without a line feed was read as 3.75 instead of 3750.

**Cause.** The fast path asked for the column's decimal separator only in files with semicolons, and such a row was a
block of its own.

**Fix.** It asks whenever a value has both readings. An unterminated last row also belongs to the last block now, so a
total row before it is recognized.

**Limit.** A total row that differs from data only by the number above it is missed if it is the first row of a 4 MiB
block and does not end the file.

**Tests.** `test_decimal_comma_applies_to_every_block` in `tests/python/test_file_values.py`. **Cost.** A column with
values such as `1.234` is read ahead until a value decides.

**Review.** Found by a model that reviewed the fixes to imports and wrote none of the code, with
`one_comma_scales_column`. One `1,5` turned 600,000 values of `1.459` into 1459: one value decided, and this fix
applied that to every block. Now the import asks for `--decimal-separator` if the ambiguous values outnumber the
deciding ones (tenfold, for the separator that is usual with the file's delimiter). A value that shows grouping, or
1,000 deciding values, still settle it. Reading each value by itself was rejected: it misreads `2.500` beside `9,5`.
Test: `test_one_value_does_not_scale_a_column` in `tests/python/test_file_ambiguities.py`. Cost: a column with fewer
than 1,000 deciding values is read once more.

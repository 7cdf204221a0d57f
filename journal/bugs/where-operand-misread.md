# `--where` misread its operands

Found by a model that tested imports and exports and wrote none of the code, with `where_operand_misread`.

**Symptom.** `weight < 16777217` on a float32 column, `name = 'O''Neil'` and `name = 'Berg' or name like 'O%'` omitted
rows.

**Cause.** Operands were rounded or wrapped by the import's parser, and anything after the operator counted as text.

**Fix.** A number that a float32 column cannot hold is compared as a float64. Quoted text follows SQL. Unknown
operators, other quoting, and an unquoted `and` or `or` are refused.

**Tests.** `test_condition_selects_its_rows_or_is_refused` in `tests/python/test_exports.py`. **Cost.** `name =
Trinidad and Tobago` needs quotes.

**Review.** Found by a model that reviewed the fixes to imports and wrote none of the code, with
`where_float32_misses_row`. Comparing as float64 missed the float32 row that was written as 59.9139123, and float64
columns refused long numbers. Now an operand is rounded to the column's type, as a written value is. A whole number,
or one out of the type's range, is compared exactly, through the floats next to it. Test:
`test_condition_finds_a_float_by_the_number_that_was_written` in `tests/python/test_file_ambiguities.py`.

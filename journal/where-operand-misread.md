# `--where` misread its operands

Found by a model that tested imports and exports and wrote none of the code, with `where_operand_misread`.

**Symptom.** `weight < 16777217` on a float32 column, `name = 'O''Neil'` and `name = 'Berg' or name like 'O%'` omitted
rows.

**Cause.** Operands were rounded or wrapped by the import's parser, and anything after the operator counted as text.

**Fix.** A number that a float32 column cannot hold is compared as a float64. Quoted text follows SQL. Unknown
operators, other quoting, and an unquoted `and` or `or` are refused.

**Tests.** `test_condition_selects_its_rows_or_is_refused` in `tests/python/test_exports.py`. **Cost.** `name =
Trinidad and Tobago` needs quotes.

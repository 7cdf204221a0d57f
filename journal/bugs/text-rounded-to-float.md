# Text was rounded to the nearest float

Found by a model that tested imports and exports and wrote none of the code, with `text_rounded_to_float`.

**Symptom.** 16777217 was stored as the float32 16777216, and `--create` chose float64 for `99999999999999.99` and
`1e-400`.

**Cause.** Only overflow was checked, and the inference allowed any 17 digits.

**Fix.** A float holds a text if printing it with that text's number of significant digits gives the same number. The
inference applies the same rule.

**Rejected.** Accepting only the shortest text, as the Python client does, would refuse files from `%.17g` and
`numpy.savetxt`, whose `0.10000000000000001` is exactly one float.

**Tests.** `test_number_that_would_change_is_rejected` and `test_number_is_kept` in
`tests/python/test_file_values.py`. **Cost.** Long texts are formatted again for comparison; those that are not the
shortest form are checked in Python.

**Review.** Found by a model that reviewed the fixes to imports and wrote none of the code, with
`printed_doubles_rejected`. SQLite prints 1.37 as `1.3700000000000001065`, and pandas' `to_json` also misrounds the
last digit, so this fix rejected such doubles or made their column text. Now a float64 text of 17 or more digits (16,
with 15 decimals) may be off by less than one unit of its last or 18th digit. Allowing that for every length, or for
whole numbers, would accept `99999999999999.99` and round long IDs again. Tests:
`test_doubles_that_sqlite_prints_are_stored` and `test_doubles_that_pandas_prints_are_inferred` in
`tests/python/test_file_ambiguities.py`.
Limit: a whole number that SQLite misprints, such as `33699875314064588799.0`, is still rejected.

**Review.** A model that reviewed that tolerance and wrote none of the code found `inferred_float_changes_last_digit`:
`123456789012345.68` was inferred as a float64 and became `123456789012345.69`. The tolerance no longer applies to 17
digits with fewer than 10 decimals, which is pandas' default count. Such a number stays text, or is rejected by an
existing column. Test: `test_amount_of_17_digits_keeps_its_last_digit`. Limit: with 10 or more decimals, an exact number
cannot be told from a misprinted double, and its 17th digit may still change by one.

**Whole numbers.** 1000000100 was stored as the float32 1000000128, because trailing zeros did not count as digits. That had stayed
open because an export printed that float so. An export now prints the exact integer, and the import rejects a whole number that the
float does not hold. `1000000100.0` is still accepted: pandas and JSON print floats so, and the Python client makes the same
distinction. Test: `test_whole_number_that_a_float_would_round_is_rejected`. Cost: earlier exports, and files of pyarrow or
JavaScript with such floats, need `--round-whole-numbers`, which the rejection names. These values are checked and printed in Python.

# An import rounded `1000000100` to the `float32` 1000000128

Found by a model that tested the clients and wrote none of the code, with `float_import_rounds_whole_numbers`.

**Cause.** Trailing zeros did not count as significant digits, also before the point.

**Why it stayed open at first.** `1000000100` is the shortest text of that float, so programs print it that way. The text
alone does not tell such a float from an exact whole number.

**Fix.** It is rejected without `--round-whole-numbers`; see [text-rounded-to-float.md](text-rounded-to-float.md).

## The fix broke old backups

Found by a model that tested the operator's tools and wrote none of the code.

**Symptom.** A backup or Parquet export of 0.3.0 could not be restored if a `float32` column had a default such as 2^31.

**Cause.** That release wrote `2147483600` into the definition, which was parsed by the new rule.

**Fix.** A definition's default is the text of a value of its type, so it may be rounded. If `--column` changes the type,
the default must still be exact in the new one.

**Test.** `test_definition_of_earlier_release_keeps_large_float_default` in `tests/python/test_exports.py`.

# The JSON number 1.125 became 1125

Found by a model that tested imports and exports and wrote none of the code, with `json_number_read_as_thousands`.

**Symptom.** With a quoted decimal comma in the file, JSON numbers and column defaults were multiplied by 1,000.

**Cause.** The slow path turned both into text, and parsed it with the file's conventions.

**Fix.** Only strings follow, and decide, those conventions. Numbers are parsed with a decimal point, and defaults are
not parsed at all.

**Tests.** `test_decimal_comma_applies_only_to_json_strings` in `tests/python/test_file_values.py`. **Cost.** None.

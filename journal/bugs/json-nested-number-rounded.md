# Numbers in nested JSON were rounded

Found by a model that tested imports and exports and wrote none of the code, with `json_nested_number_rounded`.

**Symptom.** `1234.567890123456789012` inside an object lost digits, and `1e400` became `Infinity`.

**Cause.** Nested values were parsed a second time, with floats.

**Fix.** They are written from the first parse, which keeps the text of each number, and repeated keys.

**Tests.** `test_nested_json_keeps_its_numbers_and_keys` in `tests/python/test_file_structure.py`. **Cost.** Nested
values are formatted in Python instead of C.

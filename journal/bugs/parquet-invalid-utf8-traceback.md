# Invalid UTF-8 in a Parquet string ended an import with a traceback

**Finder.** A model that tested imports and wrote none of the code.

**Symptom.** One such value, imported into a date column, stopped the command. No wrong value was stored.

**Cause.** pyarrow's Parquet reader does not validate strings, and the parser converted them to Python.

**Fix.** Strings that will be parsed are decoded as binary values are, so only the row is rejected. The cost is one
validation of those columns.

**Test.** `test_parquet_string_with_invalid_utf8_rejects_only_its_row`.

**Review.** A model that tested this fix found that it missed `large_string` and `string_view`. It now covers every text type.

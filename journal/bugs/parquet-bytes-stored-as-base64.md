# Parquet bytes became Base64 in a `string` column

Found by a model that tested imports and exports and wrote none of the code, with `parquet_bytes_stored_as_base64`.

**Symptom.** Text without the UTF-8 annotation was stored as `T3Nsbw==` instead of `Oslo`.

**Cause.** The conversion used the formatter for output.

**Fix.** The bytes are decoded as UTF-8, and a row with other bytes is rejected. Bytes inside a nested value stay
Base64, since JSON has no other form for them.

**Tests.** `test_parquet_bytes_are_text_or_rejected` in `tests/python/test_file_values.py`. **Cost.** None.

# pyarrow's number parsers wrapped or crashed

Found by a model that tested imports and exports and wrote none of the code, with `number_overflow_wraps` and
`decimal_exponent_segfault`.

**Symptom.** 4e20 in a `decimal(38,18)` column became an unrelated number, `0xFF` became -1, and `1e-99999999` ended
the command with SIGSEGV.

**Cause.** The fast paths trusted pyarrow, which computes decimals modulo 2^128 and reads hexadecimal integers.

**Fix.** pyarrow gets only decimals without an exponent whose digits fit 128 bits, and no hexadecimal text. Its JSON
reader no longer parses decimals: it reads float64, which is exact up to 15 digits, and longer numbers are extracted
as text. The slow path hands pyarrow each decimal at the column's scale. `--where`, `get`, defaults and bounds share
this parser.

**Tests.** `test_number_that_would_change_is_rejected`, `test_number_is_kept` and
`test_hexadecimal_integer_is_rejected` in `tests/python/test_file_values.py`. **Cost.** One regular expression for
each decimal column, and one more conversion in JSON Lines. Hexadecimal integers, which were never documented, are
rejected.

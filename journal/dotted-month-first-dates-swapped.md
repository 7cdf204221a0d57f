# Month-first dates with dots were stored with day and month exchanged

**Found by.** A model that tested the clients and wrote none of the code.

**Symptom.** Of `01.02.2027`, `01.13.2027` and `12.25.2027`, the first was stored as 1 February, and only the others were rejected.

**Cause.** A date with dots was always read with the day first, without a look at its column.

**Fix.** The column is examined as it is for slashes: the first block in which more values fit one order decides. If that order
has the month first, a value with two readings stops the import, which asks for `--date-format`.

**Rejected.** Adopting that order would let one typing error exchange a whole column of dates such as `01.02.2027`.

**Test.** `test_dotted_dates_with_the_month_first_need_the_format` in `tests/python/test_file_ambiguities.py`.
**Cost.** The column is read once more, up to its first deciding block.

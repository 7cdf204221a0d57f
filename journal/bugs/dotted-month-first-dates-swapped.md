# Month-first dates with dots were stored with day and month exchanged

**Found by.** A model that tested the clients and wrote none of the code.

**Symptom.** Of `01.02.2027`, `01.13.2027` and `12.25.2027`, the first was stored as 1 February, and only the others were rejected.

**Cause.** A date with dots was always read with the day first, without a look at its column.

**Fix.** The column is examined as it is for slashes: the first block in which more values fit one order decides. If that order
has the month first, a value with two readings stops the import, which asks for `--date-format`.

**Rejected.** Adopting that order would let one typing error exchange a whole column of dates such as `01.02.2027`.

**Test.** `test_dotted_dates_with_the_month_first_need_the_format` in `tests/python/test_file_ambiguities.py`.
**Cost.** The column is read once more, up to its first deciding block.

**Other files.** A model that reviewed the fix found that `01.02.2027` was still 1 February if only another file of the import had
`01.13.2027`. If a file shows no order, that column of all files is now examined, once per import, each up to its first deciding
block. One with the month first causes the refusal. Test: `test_dotted_dates_need_the_format_if_another_file_has_the_month_first`.

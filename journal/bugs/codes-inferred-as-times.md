# `--create` read codes as dates, and time ranges as UTC offsets

Found by models that tested imports and wrote none of the code.

**Symptom.** A column of part numbers such as `13-2-4711` became dates. One of shifts such as `2027-01-13 08:00-12:00`
became timestamps at 20:00 UTC.

**Cause.** The inference accepted any four digits as a year, and an offset after a time without seconds.

**Fix.** Such columns stay text. Dates with hyphens other than ISO's need a year from 1600 to 2199, or 9999. An offset with a
minus sign needs seconds or ISO's `T`. `--column` still reads both as times.

**Test.** `test_version_number_stays_text` in `tests/python/test_file_values.py`.

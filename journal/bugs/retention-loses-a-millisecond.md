# A long `history_retention` lost a millisecond

**Finder.** A model that tested backups and wrote none of the code.

**Symptom.** A restored retention of about 100 days was 1 ms shorter. `create_table` and `alter` had the same error.

**Cause.** The Python binding converts a `timedelta` through a double to nanoseconds. The result could be 1 ns too small,
and the catalog truncates it to milliseconds.

**Fix.** It is rounded to microseconds, the unit of a `timedelta`. A double holds those exactly for about a century. This
has no cost.

**Test.** `test_long_history_retention_keeps_its_milliseconds`.

# Dates in Spark's legacy calendar were shifted

Found by a model that tested imports and exports and wrote none of the code, with `spark_legacy_calendar_dates`.

**Symptom.** 0001-01-01 was stored as 0000-12-30.

**Cause.** Such a file counts days in the Julian calendar before 1582-10-15, and says so only in Spark's metadata.

**Fix.** In a file with that marker, or from a Spark version that had no other calendar, a row with an earlier date is
rejected, also in nested values. For timestamps the limit is 1900, unless the writer's zone was UTC.

**Rejected.** Converting them: some Julian days (1500-02-29) have no equivalent, and timestamps need Java's old zone
rules. **Limit.** Hive's files are recognized only by their marker.

**Tests.** `test_old_time_in_the_legacy_calendar_is_rejected` in `tests/python/test_file_values.py`. **Cost.** Such
rows must be written again.

**Review.** Hive's `writer.date.proleptic=false` now rejects dates and INT96 times before 1582-10-15 too. A file
without that key does not state its calendar, and stays open as an expected failure. Both tests, in
`tests/python/test_file_ambiguities.py`, use files that pyarrow wrote, with Hive's key or schema name; no file from
Hive itself was tried.

**Without the key.** A file whose schema is named `hive_schema` now counts as legacy unless it says otherwise. pyarrow gives
that name only in the schema's text.

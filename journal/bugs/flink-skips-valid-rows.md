# Rows that a tablet refused were reported as invalid values

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** `flink_skips_valid_rows`: with `setSkipsRejectedRows(true)` and an expired certificate, a job succeeded
with up to 55 of 130,000 rows missing. The script depends on timing, and did not show it in the one run before the
fix.

**Cause.** When one tablet finally refused its batch and another applied its own, `WriteOperation::RecordFailed`
reported the refused rows as `kInvalidValue` or `kNoRange`. The same held for a dropped table or column, and for a
name that had passed to another table.

**Fix.** Such rows have the new code `kNotWritten` in every client. Java's `Writer` never passes it to
`isTolerated`, and an import stops at it. Reporting the write as unknown was rejected: its outcome is known, and
callers would retry it in vain.

**Tests.** `TaskAttemptTest.RefusalOfOneTabletIsNoInvalidValue` and
`ClientTest.writerNeverToleratesRowsThatTheirTabletRefused`;
`tests/python/test_refused_rows.py` for the import.

**Cost.** One more row error code.

# A backup failed, or left a range out, after it had read all of the rows

**Found** by a model that reviewed the fix in `backup-across-recovery-cannot-be-restored.md` and wrote none of the code.

**Symptom.** A tablet whose scan and read-back outlasted `history_retention` by a minute could never be backed up. A column's drop
after the scan failed the command, and a range that was dropped then was left out, although its file was complete.

**Cause.** An open scan keeps its snapshot, but that fix's second checksum opens a new scan, and its errors counted as the tablet's.

**Fix.** If the second checksum fails with another error than `Unavailable`, the file's row count is compared with the first checksum's.

**Tests.** `test_tablet_is_kept_if_its_snapshot_becomes_unreadable_after_the_scan` fails without it, for all three events.
`test_lost_rows_are_detected_if_the_snapshot_expires_after_the_scan` checks the comparison.

**Limit.** If a forced recovery during the scan coincides with such an event, only a changed row count of a full file shows it.
An incremental file has just passed the checksum of its base, which misses the loss of later writes.
That was [fixed later](backup-mixes-rows-across-recovery.md).

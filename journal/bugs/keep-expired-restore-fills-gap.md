# The restore of an old backup wanted a range for every interval since

Found by a model that tested backups and wrote none of the code, with `keep_expired_restore_fills_gap`.

**Symptom.** `restore --keep-expired` of a backup that was 300 days old needed 57,600 empty tablets, and was refused.

**Cause.** Without a retention, the masters fill the whole gap between the last range and the present, as after an outage.

**Fix.** If the gap has more intervals than the table has ranges, the alteration that publishes the table adds one range
for it. Leaving the gap open would also work, but late rows could then not be written.

**Test.** `test_restore_of_an_old_backup_adds_one_range_for_the_gap` in `tests/python/test_range_policies.py`.

# A backup of a standby lacked the source's rolling ranges and retention

Found by an independent model tester, with `backup_of_standby_loses_rolling_ranges`.

**Symptom.** The restored table did not roll, and soon rejected all new rows.

**Cause.** Until the promotion both settings are only in the standby's state, which descriptions lacked.

**Fix.** Backups, exports and the standby of a standby take them from there. `replication drop` prints them, and does not
apply them: a retention could delete the last copy of a range.

**Test.** `test_backup_needs_a_checkpoint_and_has_the_settings_of_the_source`. **Cost.** None.

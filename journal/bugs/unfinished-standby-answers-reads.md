# A standby answered reads during its first copy

Found by an independent model tester, with `backup_of_unfinished_standby_lacks_rows`.

**Symptom.** A scan counted 262,144 of 2,000,000 rows, and a backup of them succeeded without a notice.

**Cause.** No reader looked at the standby's state.

**Fix.** A description has that state. The client core refuses gets and scans without a checkpoint, or of a damaged
standby, after it has refreshed the description. The first checkpoint raises `min_scan_timestamp`, since a reader may have fixed its
timestamp during the copy. A backup of all tables leaves such a table out, and says so.

**Tests.** `StandbyTest.ReadsNeedTheFirstCheckpoint`, `StandbyRecoveryTest`, and
`test_backup_needs_a_checkpoint_and_has_the_settings_of_the_source`. **Limit.** Tablets do not know the state, so a client that
opened the table before the damage reads it until its next refresh.

# An unfinished backup failed after two columns exchanged their names

Found by a model that tested backups and wrote none of the code, with `backup_fails_after_column_swap`.

**Cause.** Every scan is refused if the name of one of its columns has passed to another since its timestamp. That
protects callers who read by name. A backup stores the plan's definition and reads by position, so it needs no such check.

**Fix.** `ScanOptions::ignores_column_names`, which scan tokens of version 4 carry. Only backups set it.

**Test.** `test_unfinished_backup_survives_exchanged_column_names` in `tests/python/test_reused_names.py`.
**Cost.** An earlier release cannot continue a backup that this one has planned.

**Review.** A model that reviewed this fix and wrote none of the code noticed that a column that is replaced between the snapshot
and the planning would be stored as nulls. The planning therefore keeps the check, and only the tokens skip it. Test:
`test_backup_is_not_planned_across_a_replaced_column`.

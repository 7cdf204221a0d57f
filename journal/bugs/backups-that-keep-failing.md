# Backups failed again and again in plain use

Found by a model that tested backups and wrote none of the code, with `periodic_backup_at_retention_fails`, `backup_fails_after_table_swap`, `backup_fails_with_is_deleted_column` and `backup_fails_while_ranges_roll`.

**Symptom.** `backup create` failed for all tables, often on every later run too: at a base just older than the
retention, after an exchange of table names, with a column `_is_deleted`, and while ranges were dropped.

**Cause.** The plan chose between changes and all rows once, by one error from one tablet. It was also abandoned
whenever a range was dropped after its snapshot.

**Fix.** A plan has both tokens for each tablet. Any refusal of the changes, when planning or when reading, stores
all rows of that table or tablet. Planning leaves out dropped ranges, and starts again only if a table was dropped
or renamed. A range that is left out is recorded in the manifest and printed, which `backup_revives_deleted_key
--drop-range` had shown to be missing.

**Tests.** `test_tablet_whose_changes_have_expired_is_stored_in_full`, `test_table_under_the_name_of_another_is_backed_up`,
`test_any_column_name_can_be_backed_up_twice`, `test_range_that_is_dropped_during_the_planning_is_reported`.
**Cost.** A plan has up to four tokens per tablet instead of three.

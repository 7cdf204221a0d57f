# No backup could be restored at feature level 1

Found by a model that tested backups and wrote none of the code, with `restore_refused_before_finalization`.

**Symptom.** Every restore, and every `import --create` of an export, was refused for needing feature level 2.

**Cause.** Each range was created with an explicit bucket count, even if that was the table's.

**Fix.** A count is passed only where it differs. A table that really uses level 2 is still refused, with that reason.

**Test.** `test_backup_is_restored_at_the_first_feature_level` in `tests/cluster/test_upgrades.py`. **Cost.** None.

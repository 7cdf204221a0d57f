# A stalled restore overwrote the published table

Found by a model that tested backups and wrote none of the code, with `late_restore_shard_overwrites_rows`.

**Symptom.** A `restore --shard` process was paused, the final run published the table, and the application wrote
to it. The process resumed, and upserted the backup's rows over those writes.

**Cause.** A handle follows its table through a rename, so publication fenced nobody.

**Fix.** The servers already refuse the writes of a handle whose name another table has taken. The final run renames
the staging table to `..._loaded`, creates and drops an empty table under the staging name, and only then publishes.
A stalled process could also have *renamed* the published table, or reset its rolling policy, so those alterations
carry the name that they expect (`AlterTableRequest.expected_name`; a master of 0.3.0 ignores it).

**Rejected.** Fencing after the rename leaves a window in which the application writes. Refusing every alteration
through a handle whose name has passed on would break programs that exchange names.

**Tests.** `test_stalled_restore_cannot_change_the_published_table` and `..._cannot_rename_...` in
`tests/python/test_backup.py`. **Cost.** Three more DDL calls for each restored table.

# An incremental backup took another tablet for its base

**Found by** an independent model tester.

**Symptom.** After a restore of all disks and a split at another key, `create`, `verify` and `restore` succeeded, and 200 updated rows
had their old values. With deletes, the verified backup could not be restored.

**Cause.** The base was chosen by tablet ID alone, which the restored catalog had assigned again. Its checksum was computed with its
own token, so it covered the old bounds, and matched.

**Fix.** A base must have the same table ID, partition and key bounds. Otherwise the tablet is stored in full. It costs nothing else.

**Test.** `test_incremental_backup_ignores_a_base_whose_tablet_ids_were_reused`.

# Incremental backups after lost writes were wrong

Found by a model that tested backups and wrote none of the code, with `incremental_backup_after_forced_recovery`.

**Symptom.** After `cluster recover`, or a restore of all disks, `create` and `verify` succeeded, and the restore
failed its row count or gave values that the table did not have.

**Cause.** A base was accepted by cluster and table ID. Nothing checked that the tablet still has, at the base's
timestamp, the rows that the base stored.

**Fix.** Each backup stores a count and a sum of row hashes per tablet, computed by the servers from a scan token.
The next backup opens that same token again, and stores the tablet in full if the result differs or the token fails.
The hash and the sum are existing query operators, so this also works against servers of 0.3.0.

**Rejected.** Raising the history floor in a forced recovery is cheaper, but a cold restore of every disk looks like
a long power outage to the servers. Comparing row counts misses updates. A sum per column would survive a dropped
column, but exceeds the expression limit for wide tables with long keys.

**A wrong guess.** The first test expected one tablet in full and got all four. After a restart the clocks resume
from their stored bound, and the new snapshot was 1 ns *below* the base's. So a timestamp does not identify a backup
either, and plans got a random ID.

**Test.** `test_backup_after_the_cluster_lost_writes_has_the_present_rows`. **Cost.** The servers read each tablet
once more for a full backup, and twice for an incremental one, which used to count rows only. The first backup after
the upgrade, and the first after a column is dropped, store all rows. Other readers of `scan_changes()` still have
to start again after a forced recovery.

**Review.** A model that tested the fix and wrote none of the code showed that the checksum misses a lost *delete* of a table
with a version column, which then removed a replayed row from the restore. Superseded deletes expire, so they cannot be
checksummed. Every backup now stores all remembered deletes (`test_restore_takes_only_the_deletes_of_its_own_backup`).

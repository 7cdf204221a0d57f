# A backup mixed rows from before and after a forced recovery

**Found** by the model that fixed `second-checksum-fails-read-backup.md`, as the limit of that fix.

**Symptom.** `nyala backup create` was paused during its scan, `nyala cluster recover` lost an update of all 200,000 rows, and a column was
dropped once the file was written. The backup succeeded, and its restore had the update in 4,080 rows.

**Cause.** The servers cannot compute the second checksum of a snapshot that has expired, or has lost a column or range. Only the
row counts were then compared.

**Fix.** The command then reads the tablet from the archive as a restore does, through all bases and with the defaults of added
columns, and hashes the rows with the servers' own function. The result must equal the first checksum.

The same comparison keeps an incremental file whose snapshot becomes unreadable before its base is checked. That used to fail the backup,
or leave the range out. No checksum covers the deletes of a table with a version column, so they are now read before its rows.
Their scan then also cannot expire during a long scan of the rows.

**Rejected.**

- Failing the backup is the bug in `second-checksum-fails-read-backup.md`.
- Opening the second checksum's scan early: it reads ahead, so it would end before the recovery.
- Always hashing in the client would make each incremental backup download all of its bases.

**A wrong test.** The expected failure still failed with the fix. Its scan had fetched the only row before the rollback, so the file was
exactly the snapshot, and the test demanded the refusal of a correct backup. Its successor has both cases: that file must restore
the snapshot, and one that is read after the rollback must be refused.

**Tests.** Without the fix, `test_lost_update_is_detected_if_the_snapshot_expires_after_the_scan` fails for full and incremental
backups, and so do eight new cases of `test_tablet_is_kept_if_its_snapshot_becomes_unreadable_after_the_scan`.
`test_checksum_of_the_files_equals_that_of_the_servers` covers every type, as a value and as a default, and
`test_changes_to_a_lost_base_are_refused_if_the_snapshot_becomes_unreadable` the kept incremental file. The run above now fails with
`changed while it was read`. Without the recovery, it succeeds and restores every row.

**Cost.** Only after such an event, the tablet's files are read once more. For 200 MB, the command then ended 1.6 s after
the drop instead of 0.4 s, in one run each. An incremental tablet is read as a restore reads it, in a time that grows with
its rows times its changed keys. With all of 20 million rows changed, a reviewer measured 181 s and 1.6 GiB instead of
2.9 s and 264 MiB, on a loaded machine. No format changes.

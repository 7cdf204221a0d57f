# A backup took tablets from a deleted one with its number

Found by a model that tested backups and wrote none of the code, with `reused_backup_number_mixes_snapshots`.

**Symptom.** A slow shard of a deleted backup wrote its records into the next backup of that number, which adopted
them. Half of the restored rows lacked an update.

**Cause.** Records, manifests and bases were identified by the number alone.

**Fix.** A plan has a random ID, which each record, manifest and base reference repeats. A foreign record is written
again. A process checks the plan before it completes the backup. That check can race, and object stores offer no
conditional write through pyarrow, so the manifest also has a copy under its plan's ID, which readers use if
`manifest.json` is foreign. An unfinished backup of 0.3.0 has no ID, and is begun again.

**Tests.** `test_files_of_a_deleted_backup_with_the_same_number_are_ignored`,
`test_base_from_another_series_is_refused`. **Cost.** One more copy of the manifest.

**Review.** A model that tested the fix and wrote none of the code found that an incremental backup, or a manifest, that 0.3.0 had
added to a newer series was refused for lacking the plan's ID. A missing ID now matches any
(`test_series_that_release_0_3_0_has_continued_is_restored`).

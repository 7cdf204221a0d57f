# A backup during a restore became its source

Found by a model that tested the operator's tools and wrote none of the code.

**Symptom.** A scheduled backup stored the half-loaded `_restore_` tables. The repeated restore took that backup, and
published no user table.

**Cause.** A backup took every table, and each run of a restore took the newest backup.

**Fix.** A backup leaves those tables out, and a restore continues with the backup whose progress table exists.

**Test.** `test_restore_continues_after_a_newer_backup_and_leaves_no_history`. **Cost.** While a restore is unfinished, another one reads the older manifests.

**Review.** A model that tested the fix and wrote none of the code found that a plain restore continued an abandoned
`restore --number 1`. The progress table now records whether the number was given
(`test_restore_of_the_newest_backup_ignores_an_abandoned_one`).

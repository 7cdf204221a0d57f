# A restored table showed its half-loaded past

Found by a model that tested the operator's tools and wrote none of the code.

**Symptom.** A scan at a timestamp from the time of the restore gave 483 of 1,000 rows.

**Cause.** A rename to an unused name keeps the table's history. **Fix.** The rename of a restore sets the name's
timestamp, as one to a used name does, so earlier scans fail.

**Test.** `test_restore_continues_after_a_newer_backup_and_leaves_no_history`. **Cost.** None.

# A restore reported its rows, and they were dropped at once

Found by a review of the documents, and shown on real servers by an independent model tester (`restore_drops_expired_ranges`).

**Symptom.** `nyala backup restore` of a rolling table, after its ranges had expired, reported 100 rows. Four seconds later it had none.

**Cause.** The last step of the restore set the backup's policy, whatever the age of the ranges.

**Fix.** It removes the retention, with a notice, if that would drop a restored range within a minute. `nyala table import` had such a
rule, and both now share `suspend_expiry`. That compares with the cluster's clock too, where the import used only the local one.

**Test.** `test_restore_of_an_old_backup_adds_one_range_for_the_gap`.

**Cost.** A table that is restored from an older backup grows until its retention is set again.

# A restore's progress table had one replica

Found by a model that tested the operator's tools and wrote none of the code.

**Symptom.** After the loss of one server, a restore of tables with three replicas could not continue.

**Cause.** Its progress table had the lowest replication factor in the backup. **Fix.** It has the highest among the
restored tables.

**Test.** `test_restore_continues_after_a_newer_backup_and_leaves_no_history`. **Cost.** None.

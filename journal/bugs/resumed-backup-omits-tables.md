# A backup of all tables completed one of a single table

Found by a model that tested the operator's tools and wrote none of the code.

**Symptom.** After an interrupted `backup create --table small`, the scheduled `backup create` printed "Completed" for a
backup with only that table, and a restore took it.

**Cause.** A command without `--table` continued any plan, since that is also the last step after `--plan-only`.

**Fix.** A plan records whether such a command may continue it: if it is of all tables, or was made with `--plan-only`.
Otherwise the command is refused, as it is in the opposite order.

**Test.** `test_backup_of_all_tables_does_not_complete_one_of_some`. **Cost.** None.

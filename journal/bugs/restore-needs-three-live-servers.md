# A restore could not finish while one of three servers was down

Reproduction: `restore_needs_three_live_servers`. **Found by** a model that tested the operator's tools and wrote none of the code.

**How it showed.** A server died while a restore loaded rows. All rows were loaded, and then the command and each repetition
failed with "has replication factor 3, but only 2 live tablet servers accept replicas".

**Cause.** A regression from the [fence against stalled restores](late-restore-shard-overwrites-rows.md), whose empty table had
the backup's replication factor.

**Fix.** That table has one replica. The fence is stored by the tablets of the restored table, so it is as durable as before.

**Test.** `test_restore_publishes_its_table_while_one_of_three_servers_is_down` in `tests/python/test_backup.py`.

**Cost.** If the one replica's server fails between the creation and the drop, which are consecutive calls, the drop times
out. With real processes, a repetition published all rows after that server's return, and also after `nyala cluster recover` had
named it. `test_restore_survives_the_loss_of_the_server_of_its_empty_table` was the expected failure.

A model that tested this fix and wrote none of the code killed a restore between those calls, a window of 30 to 65 ms. The remaining
table then blocked `maintenance enter` of its server, as any table with one replica does, until the restore was repeated.

**Rejected.** Three replicas, and one only after a refusal: until the masters notice a death, they accept the creation, which
then waits for a third server. That window has seconds instead of milliseconds.

**Second fix.** A rename with `expected_name`, which only restores send, reassigns the former name in the same operation. That is
an ordinary alteration with a new schema version, so it needs no feature level. The empty table remains only for a master of
0.4.0, which the restore recognizes by the table's `reassigned_names`. Tests:
`ReusedTableNameTest.RenameWithAnExpectedNameFencesTheOtherHandles` and `test_restore_depends_on_no_table_with_one_replica`.

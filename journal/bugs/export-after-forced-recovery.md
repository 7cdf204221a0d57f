# Exports misread a replica that a forced recovery had rebuilt

Found by an independent model tester, who followed the procedure for damaged survivors.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `table import --create` gave the salvaged table one replica, silently. The loss of one disk then lost all rows. | The export counted the voters of the checkpoint. A forced recovery checkpoints a group of one. | It counts those of the last configuration, uses at least 3 for a rebuilt tablet, and prints the factor. | `test_exports_have_the_rows_of_survivors_whose_damage_partly_overlaps` |
| `--within` took 315 to 420 outdated rows from a replica that was rebuilt from a lagging survivor. | Any higher term and index passed. A recovery raises both by 2^32, also when it loses writes. | It also refuses an earlier last write, and a different one across a recovery. `replica list` marks rebuilt replicas, and shows the time of the last write instead of the last entry. | `test_replica_with_a_later_entry_may_still_lack_writes` |

**Cost.** A replica does not store its table's factor. So a rebuilt tablet of a table with one replica is exported with 3, and one with five
replicas with 3 until its repair has ended. Storing the factor would change the tablet's format, and would not help existing tablets.

# A restored table revived a deleted key

Known from the journal, and reproduced with `backup_revives_deleted_key` by a model that tested durability and wrote
none of the code.

**Symptom.** A key was deleted at version 10, a backup was planned, and the key was written again and flushed. The
restored table accepted a late write of version 5.

**Cause.** History segments held no tombstones, so a flush or merge forgot the delete that the snapshot had.

**Fix.** In a table with a version column, a superseded tombstone goes to the history like a row, and scans of history
mask tombstones. Release 0.3.0 would return such a tombstone as a row, so they are written from feature level 3 on.

**Recurrence in a new cluster.** The test failed once under load. In 2 of 10 starts, `create_table` returned while the catalog had
no level and the tablet servers were at level 1, until their next heartbeat up to 0.5 s later. Flushes in that interval dropped
the tombstones. Now a creation waits for the catalog's level, and `CreateReplicasRequest` carries it. Waiting for the heartbeats
instead would delay the first table by up to 1 s. See `test_first_table_of_a_cluster_has_its_feature_level`.

**Rejected.** The backup cannot infer the version from the later row. A history row with an empty interval would be
invisible to 0.3.0, but would expire with its begin instead of its end.

**Test.** `test_restored_table_remembers_deletes_of_keys_that_were_written_again` in `tests/python/test_backup.py`.
**Cost.** One history row for each deleted key that is written again, until the retention has passed.

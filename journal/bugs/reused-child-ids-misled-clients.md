# A running client used the reused IDs of an undone split

**Found by** an independent model tester.

**Symptom.** A cold copy, a split at 700, a restore of all disks, and a split at 300: a client that had seen the first split counted
600 of 1,000 rows, without an error. The new tests showed more. If another table had taken the IDs, the client read and wrote that
table. Without a second split, it never returned to the parent.

**Cause.** The restored catalog assigns the same IDs again. A request named its tablet by ID alone, and a server clips a scan to its
own bounds. A client also keeps cached children when a master lists their parent, because the split may be unpublished.

**Fix.** A write, get, scan or read of changes names a child with `bounds_checksum`, of its table ID, partition and key bounds. A
tablet with another checksum answers `REPLICA_NOT_FOUND`, which already leads to a lookup. The leader master sets `lists_all_splits`
in a page without a reserved split, and the client then discards the descendants that it knew before its request.

**Cost.** 9 bytes and four short hashes on each side for each tablet in a request. Not measured.

**The first fix exempted roots,** to spare them that cost. A review showed the same overwrite through a range that the restore had undone,
also in 0.5.0, so every tablet now has the checksum. That made `StoredDataTest.OpensEveryRelease` fail: release 0.1.0 stored an empty upper
bound for a table's last partition, and clients compute the next bucket. The first fix had that bug too, for the children of such a tablet, but no test
had split stored data. The checksum now covers the upper range key without its bucket, and that test splits a table of each release.

**Not enough.** Table IDs were reused too, so a new table with equal partitions passed the check. [That fix](restored-catalog-reuses-ids.md) removes the cause.

**Rejected.** Child IDs from the time. The catalog takes each unknown ID below `next_tablet_id` for a dropped tablet, and detects its
own rollback by a reported ID above it. One split under a rolled-back master would have defeated that detection.

**Test.** `UndoneSplitTest.*`.

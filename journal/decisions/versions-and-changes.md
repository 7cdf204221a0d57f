# Version columns, scans of changes, and backups

All figures are single runs with 3 servers of 1 GiB on a 32-core machine at a load average of 50: 2
million `shipments` upserts of `bench/first_scan.py`, which leave 1.13 million rows in 12 tablets.

## A delete that remembers its version

With 10% late updates, 3.5% of the shipments ended stale. Comparing versions on the leader is simple,
since it already reads rows for updates. The design question was the delete, which must outlive its row.

| Option | Verdict |
|---|---|
| A hidden `deleted` column, with a predicate that servers add | Every schema, projection and checksum would have to hide it. Not built. |
| A new kind of log row and lookup result | Changes the log format and each layer between the evaluator and the segment. Not built. |
| One more bit in the row value's bitmap, logged as an upsert (chosen) | The log, pending proposals and lookups carry it unchanged. The memtable turns it into a tombstone that keeps its cells. |

Such tombstones are kept until their range is dropped. Expiring them with the history would return the
space, but a replay older than the retention would then silently restore deleted rows.

The load took 17.6 server CPU-seconds with a version column and 9.7 without, because each write reads
the whole stored row. Reading only the version's page would reduce that, and was not tried.

## Changes

Two full snapshots were the only way to find changes: 497 MB and 0.95 CPU-seconds each. `scan_changes`
finds 97 changed rows in 7 ms and 0.01 CPU-seconds.

The first idea was to return the tombstones of the interval. That misses deletes, because a flush drops
a tombstone that hides nothing on disk, and history holds no tombstones. Listing the rows that *ended* in
the interval is complete, but needs the marks of every old block. What works on new data alone is the
set of keys with any event in the interval (a version's begin, a history row's end, or the first version
of a live key), less the keys that have a new visible row.

## Backups

A part is one tablet, named by its ID. A range that is dropped, or dropped and added again, has other
IDs, so a restore ignores its old files without any rule about ranges.

A restore reads the newest changes first and skips their keys in older files. Replaying oldest first is
simpler, but cannot be resumed on a table with a version column: a repeated delete remembers the version
of the newer row, whose repeated upsert then loses the tie.

A full backup took 2.3 s (243 MB), the next one of 97 rows 0.8 s (160 KB), and the restore of both 3.8 s.

A restored table first forgot its tombstones, so a late write brought a deleted row back. A backup now also
lists each tablet's tombstones with their versions. It needs no visibility check, since any later row of the
key has a higher version. History keeps no tombstones, so one that is overwritten during the backup can be missed.

# Tablets are found by their bounds

## Problem

An online split divides a tablet by primary key, so that one partition (a hash bucket of a range) has
several tablets. The scan planner, the planned tablets, the catalog and the location pages each used the
bucket as the tablet's index, and readers and writers routed by the partition key alone.

## Decision

| Side | Interface | Hidden behind it |
|---|---|---|
| Client | `TabletBounds`, `CachedTable::FindTablet(partition_key, primary_key)`, `CachedTable::ListOverlappingTablets` | A `TabletHandle` is a bucket. Only `RangeLocations` knows that. |
| Scans | `ScanCursor` | The resume key, follower, fence and call of one planned tablet |
| Master | `TabletLayout`: `GetRangeTablets`, `GetPosition`, `ListOverlappingTablets` | Slot arithmetic, and the choice of a page's last tablet |

Lookups at the master remain keyed by partition. That suffices if no page ends inside a partition.

## Options

These were rejected by their sizes, without a prototype.

- *Bounds in each cached or planned tablet.* Four strings take 128 bytes, against 32 for a packed location
  and 8 for a planned tablet. Only an unpacked `Tablet` stores them, which makes it 64 bytes larger.
- *Bounds in scan tokens.* The token format has no primary keys, so encoding would silently drop them. A
  token keeps its partition, which also covers every descendant of its tablet.
- *The offset of each row's primary key in `EncodedRows`.* It takes memory for every row. The writer parses
  the row's header instead. The time of that was not measured.

## Verification

`nyala-simulate --seed 1 --count 100 --hashes` gives the same 100 hashes with and without the change, on top
of d0e1997d. A hash covers all event times and all bytes sent or written.

## What still assumed one tablet per partition

[split-routing.md](split-routing.md) has since changed the client's side of this list, except `ChooseRangeKeys`.

Each of these needs a new format: location pages, scan tokens, `CreateReplicasRequest`, the tablet lists of
the catalog, a tablet's stored state, the evidence and range selection of master recovery, and backup parts.

Without a format: the memory estimate in `table_limits.cc` and `CachedTable::ChooseRangeKeys` count buckets,
and `RangeLocations::generation()` takes a replaced tablet for a dropped range.

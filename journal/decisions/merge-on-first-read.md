# Marks are computed by the first scan, not by the flush

## Problem

A scan is fast only if it can read each segment by itself, so it must know which rows newer data has
superseded. The starting design had each flush look up its keys in all older segments and persist
those marks (merge on write). Three things spoke against that before any code was written:

- At the customer's density a flush of about 750 KB meets a 200 MB tablet. With hashed keys it
  touches nearly every key page of the tablet, on all three replicas, whether or not anyone scans.
- Persisted marks are mutable state of immutable segments: every flush writes more extents, and a
  compaction that overlaps a flush must translate the marks that arrived meanwhile.
- Memtable keys must mask segment rows at scan time anyway, so a second mechanism would remain.

## Options

All figures are from `bench/micro/storage_benchmark` on a shared 32-core virtual machine at a load
average of 60 to 120, where CPU times varied by a factor of two between runs. Compared builds ran at
the same time, three times each.

1. **Merge on read:** every scan compares keys. Built as commit 222ab7a, which never caches marks.
2. **Merge on write:** `IngestWithMergeOnWrite` computes all marks after each flush. It does not persist
   them and has all keys in its cache, so it is a lower bound on the cost.
3. **Merge on first read (chosen):** a mark says "this row ended at timestamp E", which no later flush or
   compaction of newer data can make false. So marks are cached per block with the timestamp through
   which they are complete, and a scan joins only what is newer than that.

Selective scan of 24 tablets with 1% new rows before each scan, million rows per CPU-second:

| Table | Merge on read | Merge on first read |
|---|---|---|
| sensor_events | 58, 60, 78 | 108, 124, 148 |
| shipments | 9.8, 9.9, 11.2 | 18.6, 21.6, 26.2 |

Merge on write would scan like the right column, since the memtable join remains. Its cost was lost in
the noise of total CPU time, so it was measured as the share of `perf` samples in `GetMarks` (one run
each), which option 3 does not pay at ingest:

| Tablets, memtable budget | sensor_events | shipments |
|---|---|---|
| 24, 128 MiB | 2.8% | 6.3% |
| 2,000, 128 MiB | 3.4% | 11.0% |
| 8, 8 MiB (the customer's ratio of tablet to flush) | 4.6% | 21.4% |

## What it costs

The first scan after a restart or a leader change, of tablets with about five overlapping segments,
runs at 15 to 24 million rows per CPU-second (shipments: 7 to 10). With the marks cached and the pages
not, the same scan runs at 141 to 161 million. Merge on write would not have that slow first scan.

I had guessed that merge on write would double the cost of ingest. It does not, at least while the
keys fit in the cache; beyond that it was not measured. For insert-only tables the two designs are
close, and the choice rests on the simpler format and the blind flush. If first scans turn out to
matter, the cheapest step is to persist per-key fingerprints, so that blocks without a real match
never decode their keys.

## What made marks cheaper

Rejecting a key whose last eight-byte column is outside the older segment's range, hashing lazily, and
raising a cached entry's timestamp in place were measured only together: sensor_events under writes
went from 76, 93, 104 to 116, 153, 164, and shipments from 21, 21, 24 to 23, 26, 28.

# Cost of scans, point reads and location lookups

Every figure is from a 32-core virtual machine that other builds and clusters kept at a load of 60 to
270, so runs vary by up to a factor of 3 and wall-clock rates mean little. The unit is million rows
scanned per server CPU-second, from `bench/workloads/dense`, with 4 to 7 measured seconds. No figure
here was repeated on a quiet machine. That matters: before these changes the quiet machine gave *less*
(86 for `scan-flushed`, 17 for `scan-in-memory`) than the loaded one, probably because more threads
then share the memory bandwidth.

| Workload | Before (46bfb84), three runs | After, alternating with them | Target |
|---|---|---|---|
| `scan-flushed` (5 s of warmup) | 114, 142, 124 | 162, 143, 148 | 150 |
| `scan-flushed-4000-tablets` | 10, 28, 12 | 67, 26, 48 | 100 |
| `scan-in-memory` | 27, 33, 25 | 66, 60, 58 | 20 |
| `scan-full` (2 s of warmup) | 1.5, 1.8, 1.0 | 2.7, 3.6, 2.6 | 4 |

"After" also contains the write path's changes of the same quarter of an hour.

## Rooflines

These are estimates, from 10 GB/s of memory bandwidth per core, 2.7 GB/s for one loopback TCP stream
and 87 us for a TCP round trip.

| Path | Unavoidable work | Limit |
|---|---|---|
| 3 columns, 10% match | About 20 bytes of cached pages per row (a 10% gather touches most cache lines), and 2.4 bytes sent | 2.9 ns: 350 M |
| The same at 1,500 rows per tablet | 4.4 us of that per tablet. The target leaves 15 us for everything. | |
| Full scan, plain | 452 bytes sent per row, before any read or checksum | 167 ns: 6 M |
| Full scan, compressed | 272 bytes sent per row | 100 ns: 10 M |
| Point read | Two round trips, and two hand-offs between the caller and the client's loop | About 0.26 ms |

## Merges that scans pay for

I expected the two confirmation rounds to be the cost of 4,000 tablets. The profile, taken after
removing one, had 83% of the servers' time on scan workers, led by `Cache::InsertObject`, `pread` and
`SegmentIndex::Decode`. Each tablet had several small segments, below the fan-in of 8, and their
indexes, directories and marks overflowed the 10 MB metadata cache of a 256 MiB server.

A tablet is now merged whole once its scans have opened one extra segment per 2 KiB of its size, which
is meant to be when they have cost as much as the merge will. The 2 KiB is reasoned, not tuned. An idle
memtable beside segments is flushed after 32 scans.

By itself: 10.6 to 60 (one run each, with 10 and 15 s of warmup). It needs about 30 scans, so a slow
machine is still merging after the warmup; that probably explains the 26 above. On `freight` at 40,000 rows/s with
256 MiB (one run each), compaction wrote 901 MB instead of 761 MB, and rows per CPU-second were 18,700
against 17,500. This is also the likely source of the gain in `scan-flushed`.

Rejected by reasoning: a lower fan-in, which every table would pay for, and flushing an idle memtable
that has no segments, which would make `scan-in-memory` measure flushed data.

## One confirmation round

The first round used to read each leader's clock, and the second fenced the highest. Now the first
fences each leader's clock, and the client takes the *lowest* fence, raised if needed to the latest
applied entry or served scan of any of its tablets, and to its own observed timestamp. A leader that has
applied everything through that timestamp needs no second round, for any page. It must also be complete
through the planning round's bound, so that a deposed leader cannot serve an old timestamp in a schema
that was altered before the scan began. In 100 scans of `freight` under writes, no tablet needed a
second round (`scan_tablet_fences_total`).

By itself, with the merges in place and 25 s of warmup, both versions running at the same time:
38, 54 and 61, against 36, 39 and 56 with the second round forced.
Without the merges it appeared to *lose*: 5.7, 6.6 and 9.1, against 10, 28
and 12 (on a slightly older base commit). My unverified guess is that the second round kept concurrent
scans of a tablet in step, so that they shared their cache misses.

The remaining round is about a fifth of the profile, as cache misses in three replicas. One round per
pair of servers instead of per tablet would remove it, and was not built.

## Forwarding compressed pages

A full scan spent half of its time on the event loop, in checksums and the kernel's send path, on bytes
that a worker had just decompressed. A string page whose rows all match now goes to the client as its
stored LZ4 block. By itself: 1.2 to 3.7 (one run each), and 272 instead of 452 bytes per row. The client
did not get slower: 4.7, 5.1 and 4.0 M rows per client CPU-second, against 4.2, 4.1 and 2.8. A page with
one overwritten or filtered row is still decompressed by the server, so a table with scattered overwrites
gains little until it is merged.

## Sorted columns in the memtable

A predicate read one cache line per row, in key order, which is random in memory. The sorted index now
keeps up to two filtered integer columns in its own order, and extends them when it is extended. By
itself: 32 to 86 (one run each). Every version is charged 16 more bytes, 3% of a 444-byte row, also in
tables that nobody scans.

## Location lookups by range

Pages in partition key order list all ranges of one bucket, so the latest range of 400 buckets by 500
ranges was spread over all 49 pages. A table above `lookup_tablet_count` is now looked up in groups of
ranges of about 2,500 tablets, so that client needs one lookup. A client of all ranges needs 84 instead
of 49. Reordering the partition key was rejected, since it changes stored formats.

Scans that match few rows, from Python, in that table of 200,000 tablets and 600,000 rows on 30 local
servers (load 80; cold includes connecting and opening the table, and warm is of 7 scans):

| Tablets after pruning | Rows | Cold | Warm: minimum, median, maximum |
|---|---|---|---|
| 1 | 1 | 30 ms | 0.6, 0.7, 7.5 ms |
| 400 (the latest range) | 10 | 40 ms | 16, 24, 29 ms |
| 500 (one key in every range) | 1 | 1.5 s | 26, 55, 72 ms |
| 200,000 | 10 | 2.9 s | 0.8, 1.1, 2.1 s |

## What failed, or was not built

- Prefetching a whole page before its filter or gather: these loops and the prefetches together stayed
  at 44% of the profile, against 45%. They wait for memory bandwidth, so only narrower pages would help.
- jemalloc's `oversize_threshold:0`, against the page faults of full scans: 3.7 to 4.0, within the noise,
  for 17 MiB more peak RSS. Not adopted.
- Point reads are unchanged. A get costs the servers 200 us of CPU, of which 27% is two wake-up functions
  of the kernel, and nothing else exceeds 2%. The limit above is already over the target of 0.25 ms. Only
  polling or leases would change it, and a loaded machine cannot judge polling.
- Followers served no scans at this point: see follower-scans.md.

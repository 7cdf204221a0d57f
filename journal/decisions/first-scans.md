# The first scan of new rows

## Problem

The published scan rates were those of repeated scans. Analysts read rows that nobody has read, and
`bench/first_scan.py` gave 2 to 6 million rows per CPU-second for those. The target is 60, or 16 ns a row.

The profile of 24 tablets of `sensor_events`:

| Share | Cost | Cause |
|---|---|---|
| 41% | `pread` | Flushes bypass the page cache, and each block of 2,048 rows needed four to six device requests, each about 30 us of CPU on a virtual machine |
| 21% | Sorting memtables | They hold a quarter of the rows, and scans needed key order for paging |
| 20% | Marks from memtables | One cache miss per memtable key for each segment |

The first guess was that marks dominate, as merge-on-first-read.md says. That was measured with the
files in the page cache and with no memtable.

## Changes

Half of the benchmark's size (3 servers, 4 million rows), on a 32-core machine at a load average of 20
to 44, one run each. Runs of one build differ by up to a third. Each row adds to those above it. Million
rows per server CPU-second, first scan / first scan after a kill:

| | Events, 12 tablets | Events, 2,000 | Shipments, 12 | Shipments, 2,000 |
|---|---|---|---|---|
| fd4dc8a | 5.5 / 9.0 | 3.4 / 9.8 | 2.4 / 4.5 | 3.4 / 7.5 |
| Unsorted memtable scans, and joins by fingerprints that are computed from the keys | 6.0 / 10.3 | 3.5 / 8.5 | 3.0 / 6.5 | 4.2 / 7.3 |
| Format 2: chunks, stored fingerprints, chunks cached when written, no decoded page cached by a first scan | 27.6 / 44.0 | 11.6 / 23.0 | 6.6 / 10.7 | 7.0 / 12.7 |
| Fixed-width cells copied beside the key in the memtable; short runs decoded without a branch | 38.7 / 59.8 | 12.4 / 22.2 | 13.0 / 13.4 | 7.5 / 13.8 |

The first change gained nothing by itself, because it read every key page from the disk. Upserts per
CPU-second stayed within 10% of the baseline in every column. These runs summed the CPU time of live
threads, which misses a thread that ends during a scan. With the process clock, the last row was
33.1 / 58.0, 16.0 / 27.9, 6.1 / 14.4 and 7.3 / 12.0.

The second scan now pays for caching the decoded pages, and is up to twice as slow as before. Later
ones seemed to cost the same as before, but a quiet machine then showed the third scan a third slower: 96 against 149
million, and 49 against 74. The likely cause, not profiled, is that memtables no longer keep sorted copies of filtered columns.
Segments grow by 4 bytes a row, and memtables of wide rows by the
size of their fixed-width cells.

## Alternatives

**Merge on write** (`computes_marks_at_flush`) computes the marks between segments after each flush. It
gave 26.6 / 27.4, 13.4 / 23.1 and 9.0 / 13.7 in the first three columns, which is no measurable gain:
joins between segments are 4% of the remaining profile, and memtables must still be joined by the scan.
At the customer's ratio of tablet to flush size, the engine's CPU per ingested row rose from 3.6 to
4.5 us for events and from 3.1 to 4.4 us for shipments. It stays off. Its first version returned 5
superseded rows in the fourth column, because it declared marks complete through versions that were
still in a memtable. The model test now covers the switch.

**Proof from statistics** that segments share no key remains for the ranges of key columns, where it is
free. It fails on `freight`: with 5% late rows, the time ranges of all segments overlap. The test of
single keys against that range was removed, because it needs the decoded keys.

**A columnar memtable** would touch one more cache line per column for each write, on the event loop,
and a scattered write finds none of them cached. It was not built. The copy beside the key adds no
stream, and took the transposition from 8% to 1.5% of the samples.

**The kernel's page cache** instead of cached chunks was not built either. It needs alternating direct
and buffered writes within each segment, and page-cache.md shows what new pages cost here.

## What remains

With 2,000 tablets the profile is flat: reading memtable records 12%, page faults 10%, decoding 14%,
marks 19%, and the event loop with the fences and responses 12%. Each tablet is a few dozen separate
allocations, and each is a miss of the cache and the TLB. Even repeated scans stay below 50 million there.

`shipments` has overwritten keys in every block, so all key pages are decoded to confirm the matches,
and its rate counts only live rows although superseded ones are read too. Trusting 64-bit hashes
without the keys would avoid that, and was rejected because a collision would hide a row.

[merge-on-write.md](merge-on-write.md) replaces this design.

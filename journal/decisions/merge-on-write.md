# Merge on write, and columnar copies of memtables

## Problem

After [first-scans.md](first-scans.md), the first scan of new `sensor_events` did 28 million rows per
CPU-second at 24 tablets and 17 at 4,000, and that of `shipments` 6 to 7. The target is 60, or 16.7 ns a row.
Later scans had become a third slower than in 0.2.0. In a third scan, 22% of the samples read and transposed
memtable rows again.

## Roofline

| Work | Cost |
|---|---|
| Unpacking a 7-byte column from scattered 6 KiB pages, in a stand-alone loop | 1.3 ns a row, and 0.4 from the processor's cache |
| A second column, the mask and the gather | About 2.5 ns (estimated) |
| Sending a tenth of the rows | About 1.2 ns ([scan-copies.md](scan-copies.md)) |
| The event loops' work for a tablet: fence, view and response | About 10 us (a third of the samples of a scan of 2,000 tablets) |
| Indexing and transposing a memtable version, and joining a segment row | About 100 and 10 ns |

Without the last row, the limit is 200 million at 24 tablets and 100 million at 4,000. `shipments` has 1,130
live rows in each of 4,000 tablets, and a scan reads 1.5 versions and a string for each, so its limit is about 50.
The last row alone exceeds the budget of a scan, but it is only 6% of the 1.7 us that a replica spends on a
write. So no tuning of the scan reaches the target, and the work has to move to the writes.

## Options

All three were built, and each was switched off in turn. The runs have 3 servers, 2 million rows and
`--memory-limit 1750MiB`, which keeps the benchmark's rows per tablet and its share in memtables. They are single runs on a
machine at a load average of 45, where runs of one build differ by a third. Million rows per server CPU-second,
first scan / third scan / first after a kill:

| | Events, 6 tablets | Events, 1,000 | Shipments, 6 | Shipments, 1,000 |
|---|---|---|---|---|
| All three (chosen) | 130 / 164 / 153 | 41 / 56 / 44 | 47 / 73 / 46 | 15 / 32 / 27 |
| No merge on write (`min_prepared_row_count` at its maximum) | 31 / 101 / 55 | 15 / 36 / 29 | 8.6 / 57 / 17 | 6.8 / 20 / 11 |
| No columnar copies | 70 / 80 / 53 | 25 / 36 / 34 | 22 / 35 / 24 | 14 / 22 / 12 |
| No proof from statistics | 93 / 156 / 128 | 38 / 60 / 38 | 39 / 67 / 51 | 14 / 21 / 27 |

The last row shows the noise, because that proof never succeeds with late rows or overwrites. Without late rows
and without merge on write, it raised the scan after a kill from 36 to 72 and from 21 to 35. It now covers
memtables too, so an append-only table under ingest needs no join at all.

**Merge on write** had gained nothing in first-scans.md, because it joined only segments, after a flush. The cost
was in the memtables. A pass probes every segment row, so one per flush costs 600 probes per new row at the
customer's ratio of tablet to flush. A pass is therefore due once a sixteenth of the tablet is new, which bounds
it at 16 probes. Its functions are 4 to 5% of the ingest samples for events, and were 5 to 9% for shipments before their
cache misses were overlapped. The marks are still only cached, so the stored format did not change.

**Columnar copies** are made by that pass, not by the write, which would touch a cold line per column on the loop.

A server whose write rate is low lowers the threshold 16 times. The benchmark waits for idle servers, so it
profits from that, as does the customer's rate of 4,000 rows/s per server. `--no-wait` scans directly after the
last write, and counts only the scan threads. It gave 109, 42, 57 and 17 for the four columns.

## Smaller steps

In the same setting, and in this order:

| Change | Gain |
|---|---|
| The three options together | First scans under `perf`: 50, 18, 26 and 8, from 10 in the second column |
| jemalloc returns free pages from its own thread. The first request after a pause had paid for all that the ingest had freed. | `madvise` was 17% of a first scan |
| Cache entries never move, so hints stay valid under ingest, and the segment writer sets them | `Cache::FindObject` from 3.5 to 0.7% |
| Short strings are compressed only if that saves 12 bytes each, or two thirds | LZ4 was 22% of a scan of `shipments` |
| A page is cached decoded after 3 to 18 scans, chosen by its checksum | Page faults in the second scan: from 5,385 to 1 |
| Those four together, without `perf` | First scans: 145, 41, 66 and 23. Second scans: from 61, 30, 22 and 15 to 169, 65, 67 and 37. |
| Every line of a page is prefetched | In the stand-alone loop: 1.3 ns a row, against 1.8 with one line in eight and 2.1 with none. In a cluster it was lost in the noise. |
| The state of eight tablets is prefetched together, in five steps | Not measured by itself. Those loads were about 6% of the samples. |

## The cost of ingest

At first every replica ran the pass, so that a new leader was ready at once. On a quiet machine, three alternating runs of
0a9024c and 0.2.0 gave these medians for `sensor_events` at the benchmark's full size:

| | First | Second | Third | After a kill | Thousand upserts per CPU-second |
|---|---|---|---|---|---|
| 24 tablets | 98 | 131 | 130 | 122 | 179 |
| 0.2.0 | 5.2 | 149 | 156 | 18 | 220 |
| 4,000 tablets | 50 | 68 | 67 | 59 | 158 |
| 0.2.0 | 4.8 | 72 | 73 | 15 | 193 |

That is 22 to 23% more CPU per row, witnessing included, against a limit of 15%. So followers now skip the pass until they
lead or are scanned. A scan directly after an election may have to do that work itself. In four simultaneous pairs on the
busy machine, the excess was then 10 and 16% with 6 tablets, and 14% twice with 1,000. It had been 15 to 23% there.

These changes also lowered it:

| Change | Gain |
|---|---|
| Buffered writes of at most 1 MiB | A larger one takes a huge page, which a virtual machine has to fault in from its host. That was 14 to 18% of the ingest samples while log files grew. A stand-alone loop with 6 MB batches went from 2.4 to 0.6 CPU-s per GB, with pieces of 256 KiB. |
| A staged row is passed in registers | Its three functions: from 927 samples to 788, of 29,000 |
| The log's parity, 16 bytes at a time | From 1.2% of the samples to 0.7 and 1.0% |

`O_DIRECT` for the aligned middle of a log batch gained nothing in a recycled file (0.28 to 0.45 CPU-s per GB,
against 0.22 to 0.44). `MADV_POPULATE_WRITE` for memtable chunks saves a fifth of a first touch (2.0 against 2.6 us a
page), and costs 0.5 to 0.9 us for a page that is already present. Huge pages for them cost 0.2 us per 4 KiB if the host
backs them, and 14 us if it does not. None of the three was adopted.

## Wrong guesses

- I removed the copy of the fixed-width cells beside the key, since the columnar copies seemed to replace it. Reading
  each value then cost the pass 50 ns a row, mostly in address translation. It is back, and saved about a third of that.
- With chunks in the page cache, `scan-flushed-4000-tablets` did 19 million, against 85 in 0.2.0. Nobody had run it since
  format 2. A small segment's chunk holds all of its narrow columns, so the chunks evicted the three decoded
  columns that did fit. Chunks now have a low priority, and a reader caches only the parts of a shared chunk that it uses.
- `cache_oblivious:false` seemed to gain -1, +3 and +3% in three simultaneous pairs, and was committed. This jemalloc
  rejects the option with a message that nobody had read, so that was noise.
- A pause of 50 ms counted as a low write rate at first. Large batches leave such pauses, so it now takes 300 ms.
- Scans of any key range read the columnar copies at first. A scan for one long string key then read the whole memtable.

## What remains

- **Tiny segments.** With 2,000 replicas in 512 MiB, a flush has about 130 rows, and the indexes and directories of the
  segments exceed their cache. First scans do 6 to 8 million, against 2.2 in 0.2.0. Ingest costs 30% more CPU than in
  0.2.0 (measured while followers still ran the pass), spread over the pass, the cache insertions and the memory limiter's releases.
- **Full scans** are still bound by two copies and two checksums; see [scan-copies.md](scan-copies.md).
- **Sustained ingest** for 75 s with dropped ranges, at 47cdbb2: `upsert-batched` took 822,000 rows/s and `upsert-24-tablets`
  659,000. That is 53 and 61% of what six `dd` processes wrote in bursts of 3 to 4 s. The first 15 s of each run reached the rate of
  `dd`, so the disk may not hold that rate either. An equally long `dd` was not run.
- **After a restart** nothing is cached, so the first scan reads the disk and computes all marks.

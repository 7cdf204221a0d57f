# What grows in 15 minutes of ingest

**Method.** `dense/sustained`, scaled down: 3 tablet servers with 128 MiB and 350 replicas each, 20,000 rows/s
of new events, Zipf overwrites, partial updates and deletes, a range dropped every 800,000 events, 60 s of
history, 200 small clients and 2 analysts. One run, on a shared machine. No request failed, no answer was
wrong, and no election started. Sizes are the highest of any server in the period.

| Minutes | 0-3 | 3-6 | 6-9 | 9-12 | 12-15 |
|---|---|---|---|---|---|
| Rows/s | 20,237 | 19,743 | 19,887 | 20,128 | 20,167 |
| Batch writes: median of each second's p99, ms | 21 | 35 | 53 | 79 | 95 |
| Mean log sync, ms | 2.5 | 4.6 | 5.5 | 8.3 | 9.0 |
| Load average of the machine | 82 | 93 | 114 | 171 | 184 |
| CPU per row and replica, us | 8.4 | 11.2 | 12.1 | 10.7 | 10.5 |
| Sampled RSS, MiB (the peak was 87) | 70 | 71 | 73 | 74 | 80 |
| Segments, MiB | 633 | 1,239 | 1,369 | 1,454 | 1,525 |
| Extent files, MiB | 800 | 1,557 | 1,750 | 1,865 | 1,957 |
| Segment count | 1,378 | 1,865 | 1,994 | 2,174 | 2,236 |
| Extent file count | 485 | 726 | 793 | 867 | 843 |
| Log, MiB (about as many files) | 840 | 1,080 | 1,088 | 1,029 | 1,085 |

The p99 was not flat. It followed the log's sync time and the machine's load, and no write waited for
admission, so the likely cause is the other users of the disk. An earlier run, under a load that did not
rise, had 31, 36, 36 and 38 ms from minute 3 on. A quiet machine has to confirm this.

Live data still grows slowly, since `sensor_events` drops nothing and Zipf keeps drawing new keys. At the end,
a server held 5.9 million live rows in 1.43 GB of segments (241 bytes for a row of 444) and 1.83 GB of files.

**Write amplification.** The three servers flushed 11.4 GB and compacted 24.8 GB: 3.2 times the flushed
bytes. With 13.2 GB of log, that is 2.0 times the 24.1 GB of rows applied, at 444 bytes each. The prewriting of
new log files is not counted. It is considerable: 8,623 log files were removed and only 1,755 recycled,
because a release frees hundreds at once.

## Two more runs: the p99 follows the machine, not the data

**3 servers with 128 MiB and 2,000 replicas each, 30,000 rows/s,** 500 small clients, 8 analysts, and a range
dropped every 2 million events. It passed every check, with no election, on a machine whose load fell.

| Minutes | 0-3 | 3-6 | 6-9 | 9-12 | 12-15 |
|---|---|---|---|---|---|
| Rows/s | 29,617 | 31,123 | 29,061 | 30,044 | 29,727 |
| Batch writes: median of each second's p99, ms | 36 | 41 | 35 | 27 | 27 |
| Mean log sync, ms | 2.6 | 2.5 | 1.7 | 1.4 | 1.2 |
| Load average of the machine | 88 | 68 | 60 | 40 | 32 |
| CPU per row and replica, us | 12.6 | 13.8 | 15.1 | 16.6 | 18.1 |
| Peak RSS so far, MiB (105 in the final checks) | 89 | 93 | 93 | 93 | 93 |
| Segments, MiB | 1,106 | 2,001 | 2,287 | 2,333 | 2,440 |
| Extent files, MiB | 1,444 | 2,634 | 2,960 | 3,085 | 3,115 |
| Extent file count | 777 | 1,103 | 1,261 | 1,334 | 1,344 |
| Log, MiB (700 to 750 files) | 804 | 807 | 784 | 756 | 804 |

A server ended with 18 times its memory limit in segments, and 1.3 file bytes per segment byte. The CPU
per row rose by 44%. A less busy machine forms smaller batches, and the other run's figure stayed at 20 to
23 us under a steady load, so the data is probably not the cause. That was not isolated.

For 36.2 GB of rows applied, the servers logged 20.9 GB, flushed 17.0 and compacted 39.4: a write
amplification of 2.1. Prewriting 12,768 log files of 1 MiB makes it 2.5. The kernel counted 137 GB
(`write_bytes`), or 3.8; the difference was not traced, and includes the partial pages of 740,000 syncs.

**6 servers with 96 MiB, 50,000 rows/s: failed.** For 8 minutes, at a load average near 40, the same p99 was
28, 35, 40, 32, 36, 33, 25 and 45 ms, while the segments grew to 1.7 GiB. Then other work raised the load
average to 170 and the mean sync to 53 ms. Flushes and compactions fell behind, and 103 of 76,974 batches
timed out. No answer was wrong, no election started, and the RSS peaked at 81 MiB. The memory limiter
made it worse; see [memory-limit.md](memory-limit.md). That run was not repeated.

## Why the CPU time per row rises

The guess above, that only the batch size changed, was wrong. CPU time by thread, in us per row and replica, for
the same shape at 60,000 rows/s in `/dev/shm`, with a steady 70 rows per sync:

| Seconds | Loop | Log | Lookups | Flush and compaction | Compacted bytes per row | Segment lookups per row |
|---|---|---|---|---|---|---|
| 0-30 | 6.5 | 1.1 | 1.3 | 2.7 | 304 | 0.022 |
| 30-60 | 6.7 | 1.1 | 1.9 | 3.5 | 521 | 0.028 |
| 60-90 | 6.7 | 1.1 | 2.3 | 3.4 | 440 | 0.033 |

In 4 minutes on a contended disk, lookups rose from 1.4 to 4.0 by 100 s and then stayed at 3.5 to 4.2, and
flush and compaction went from 4.0 to 5.1. The loop and the log do not rise. Both causes belong to the start of a run:

- A flush has about 300 rows of a tablet, so a tablet of 20 MB has three tiers, and an empty one has none.
- An update that draws a missing key takes a more frequent one. As the table fills, more updates and reads
  need a row that is in neither a memtable nor the cache of 13 MiB, and decode a page of each column.

No function has more than 11% of the lookups' profile. Copies out of sparse files are 8 to 15% of
compaction. Neither was changed.

## Log files were too small to be recycled

A release frees 192 MiB at once, and the log keeps 48 spare files at most, because a start reads each. Files
now have an eighth of the memory budgets instead of a 64th: 8 MiB instead of 1 at a limit of 128 MiB. More spares
would have kept the three syncs that recycling one file costs, for every MiB.

| | Files per GB of log | Removed instead of recycled |
|---|---|---|
| Before, 240 s | 856 | 57% |
| After, 90 s | 84 | 14% |

A removed file's successor is prewritten, so that share of the log's bytes is written twice.
`write_bytes` in `/proc` is no measure of this: it gave 1.0 to 2.4 times the servers' own counts, rising
with the number of syncs. `bench/sample_periods.py` reads the device's counter instead.

## 15 minutes after those changes

`bench/sample_periods.py` with `dense/sustained`: 3 servers with 128 MiB and 2,000 replicas each, 50,000 rows/s, a
range dropped every 3.5 million events, and 60 s of history. One run in `/dev/shm`, so it says nothing of the disk, on
a shared machine. No request failed, no answer was wrong, and no election started. Every second period of 90 s:

| End, s | 93 | 273 | 453 | 633 | 813 |
|---|---|---|---|---|---|
| Median of each second's write p99, ms | 28 | 37 | 36 | 26 | 26 |
| CPU per row with its three replicas, us | 46 | 50 | 55 | 56 | 55 |
| Compacted bytes per row | 1,401 | 1,649 | 2,303 | 2,107 | 2,125 |
| Peak RSS so far, MiB | 88 | 90 | 95 | 98 | 98 |
| Segments, MiB | 961 | 1,692 | 2,367 | 2,278 | 2,958 |
| Extent files, MiB | 1,503 | 2,845 | 3,890 | 3,764 | 4,542 |
| Log files, MiB | 413 | 628 | 512 | 788 | 680 |
| File count | 402 | 404 | 470 | 475 | 508 |

The CPU time stayed between 53 and 56 us from the sixth minute on. A server ended with 23 times its memory
limit in segments. Write amplification was 2.4, and space amplification 1.5 to 1.7, against 1.3 in the earlier runs;
that difference was not traced. One second had a p99 of 1.7 s.

`upsert-batched` for 90 s with dropped ranges, on an idle machine's disk, averaged 616,000 rows/s, and 372,000 to
878,000 per 15 s. Six parallel `dd` gave 1,506 and then 864 MB/s just before. At 1,390 bytes of log and flush per
row, that is a roofline of 1,080,000 or 620,000 rows/s, so the disk varies too much to tell whether 70% is met.

## A key overwritten a million times

One tablet with 10,000 rows, of which one got a million single-row upserts of 400 bytes from 32 clients. Medians
in ms from Python, beside an equal table without those writes. One run, in `/dev/shm`.

| Overwrites | 0 | 250,000 | 500,000 | 750,000 | 1,000,000 |
|---|---|---|---|---|---|
| Overwrites per second | | 25,400 | 23,000 | 21,500 | 21,600 |
| Get of the key; in the other table | 0.16; 0.14 | 0.13; 0.21 | 0.37; 0.31 | 0.19; 0.24 | 0.35; 0.37 |
| Increment of it | 0.43; 0.23 | 0.27; 0.39 | 0.50; 0.52 | 0.48; 0.32 | 0.62; 0.60 |
| Scan of one column | 1.3; 0.6 | 0.9; 1.0 | 2.7; 1.0 | 3.3; 0.9 | 2.5; 1.4 |

A scan pays up to 2.4 ms more, probably for the versions that are still in the memtable, which has a size
limit. It does not grow with the total.

A second run alternated between the two tables in each of 200 repetitions, which removes the machine's noise:

| Overwrites | 0 | 250,000 | 500,000 | 750,000 | 1,000,000 |
|---|---|---|---|---|---|
| Get of the key; in the other table | 0.39; 0.38 | 0.53; 0.53 | 0.24; 0.25 | 0.39; 0.39 | 0.44; 0.44 |
| Increment of it | 1.06; 1.06 | 0.82; 0.80 | 0.50; 0.50 | 0.58; 0.56 | 0.93; 0.96 |
| Upsert of another key | 0.81; 0.79 | 0.69; 0.68 | 0.41; 0.42 | 0.70; 0.69 | 0.81; 0.84 |
| Scan of one column | 1.96; 1.76 | 1.78; 2.15 | 1.53; 1.75 | 2.01; 2.23 | 2.45; 2.66 |

## Half-empty files were copied too eagerly

A file was rewritten once less than half of it was referenced. A flush packs many tablets into one file, so
their merges empty it within seconds anyway. Now a file is rewritten below an eighth, and below half only
while a third of all files' bytes is unreferenced. One run each, 60 s at 40,000 rows/s:

| | Before | After |
|---|---|---|
| Copied out of sparse files, MB | 738 | 70 |
| All compaction, MB | 3,985 | 3,340 |
| File bytes per segment byte, at 50 s | 1.25 | 1.35 |

The gain in CPU was below the noise.

## Memory per stored GB

The RSS rose by about 10 MiB while the segments grew from 0.6 to 1.5 GiB. The rest is computed from the data
structures and this run's 4.1 million rows per GB, and was not measured at these sizes.

| Use | Per GB | 400 GB | 10 TB |
|---|---|---|---|
| Not evictable: live segments, at 250 bytes, and about 48 for each of 2,000 tablets at most | | 24 MB | 24 MB |
| Not evictable: segments of 8 MiB, if all data is history | 0.03 MB | 12 MB | 300 MB |
| Evictable: key filters of 12 bits per row, for data that is read or updated by key | 6.2 MB | 2.5 GB | 62 GB |

So stored bytes cannot exhaust the memory, but they can exceed the cache. Filters share about 5% of
`--memory-limit`, so each GiB of the limit keeps the filters of about 8 GB. Beyond that, a lookup reads one
filter for each segment that it probes, from the page cache or the disk. Full-row upserts read none.

## 15 minutes on a real disk

At `c429c0e`, on one 8-core machine with the generator: 3 servers with 128 MiB, and 50,000 rows/s. No request
failed, and there was no election or copy. Sizes are those of the largest server.

| Period's end, s | 93 | 273 | 453 | 633 | 813 | 903 |
|---|---|---|---|---|---|---|
| Completed rows/s | 49,931 | 49,587 | 50,052 | 49,063 | 50,727 | 50,822 |
| Median of the p99s, ms | 27 | 49 | 77 | 75 | 75 | 84 |
| Worst p99, ms | 111 | 143 | 565 | 373 | 393 | 623 |
| CPU per row, µs | 56 | 60 | 64 | 67 | 67 | 68 |
| Compaction, bytes per row | 1,415 | 1,684 | 2,129 | 2,207 | 1,910 | 2,133 |
| Peak RSS, MiB | 90 | 90 | 102 | 102 | 102 | 102 |
| Log, MiB | 510 | 501 | 494 | 792 | 607 | 735 |
| Extent files and segments, MiB | 1,404; 958 | 4,039; 2,516 | 3,249; 2,141 | 4,039; 2,719 | 5,159; 3,288 | 4,812; 3,139 |
| Files | 361 | 437 | 446 | 428 | 558 | 470 |

The p99 triples while the tables fill, and is level from the eighth minute. Log and flush add 1,410 bytes
per row, so write amplification is 2.5 at the end, or 2.7 as the device counts it.

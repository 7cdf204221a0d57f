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

# Failover at 400,000 rows/s on one machine

**Problem.** At 100,000 rows/s every failure workload passed. At the full load, on a quiet 32-core
machine, one `dense/kill` run collapsed (18,785 failed requests after 94 s, cause not captured), a
silent loss had a 1.25 s outage, and a 15 s pause had a 10.5 s outage and started 178 copies.

**Roofline.** Six servers share one disk. The logs take 533 MB/s, flushes about 270 MB/s and
compactions up to as much again. Log syncs averaged 142 ms in `upsert-batched` at 527,000 rows/s, so the
disk was the limit, at about 1 GB/s sustained.

Single runs of one build, with each change switched off in turn:

| Workload | Variant | Result |
|---|---|---|
| `upsert-batched` | With compression | 1,005,000 rows/s; 167,000 per CPU-second |
| | Without | 538,000 rows/s; 111,000 per CPU-second |
| `kill` | Compression and stepwise write-back | Outage 0.36 s; log 5,072 MiB; repair 2.4 s |
| | Write-back only | Outage 1.18 s; log 7,424 MiB; repair 1.4 s |
| | Compression only | Outage 0.11 s; log 4,685 MiB; repair 1.4 s |

In all three `kill` runs the fault itself cost 0.11 to 0.15 s. The longer outages are stalls later in
the run.

**Kept: the leader compresses commands of 1 KiB or more with LZ4.** Compressing log batches on the log
thread would have spared the loop, but runs three times, saves no network bytes and complicates reading
single records back. The generator's rows compress 2:1 even alone; real rows in small batches will gain
less, and an entry that saves under a quarter is left as it is.

**Dropped: writing extent files back every 2 MiB** (`sync_file_range`, commit 05e5771). The guess was
that a flush's one large sync delays the log's small ones. The run without it was the best of the three,
so it was removed.

**The log limit doubled,** and now forces flushes at half. At this load a server logs 60 to 110 MB/s, so
the former 1.5 GiB did not cover a 15 s pause. The pause then started no copy, and its outage fell to
1.7 s, together with compression.

**Catch-up is paced.** That 1.7 s came when the server resumed: five leaders sent it 15 s of log at once,
and even tablets without a replica on it waited 2.1 s. A round of reading the log back now pauses for
four sync latencies, and the master's leadership transfers to a server with a backlog are refused.
docs/performance.md has the result.

## The catch-up after a pause

It took 3.5 s. A trace of the resumed server's loop, in steps of 100 ms, showed three causes.

| Cause | Change | Gain |
|---|---|---|
| Its accept queue held the dials that each peer had given up. Each replaced the working connection, so no entry arrived until the queue was empty. | A dial is ignored while the connection to the same boot is heard | Entries flow after about 0.25 s instead of 0.5 s |
| The leaders paused for four sync latencies after each 2 MiB | One sync latency | On a quiet machine at 400,000 rows/s, single runs: 3.62 s with four, 3.85 s with two, 3.04 s with one. The slowest unaffected write in the catch-up took 71 ms with four and 34 ms with one. |
| Its loop took up to 160,000 page faults per second, mostly on log batches. jemalloc purges a free range of 8 MiB at once. | That threshold is a sixteenth of the memory limit | About 80,000 faults instead of 165,000 in one pair of runs. On that saturated shared machine the time did not improve: 4.7 s with this and the shorter pause, 4.3 s without. |

**Wrong guess.** `oversize_threshold:0` in `malloc_conf` changed nothing (2.7 against 2.9 s, and as many
faults). In jemalloc 5.3 the first arena keeps 8 MiB whatever that option says. A program that grows and
frees 100 strings of 3 to 9 MB took 150,000 faults with or without the option, 35,000 with
`arena.0.oversize_threshold` raised, and 6,500 with both.

**Not built: leaving half of the window to new entries.** Tablets that have caught up find the window full
and join the queue again. But under heavy ingest, new entries alone can fill half, and the queue would starve.

**What remains.** The resumed loop is about 90% busy throughout, with logging, decompression and insertion.

# Compaction is paced by the flush rate

**Problem.** With the page cache out of the way (page-cache.md), a 75 s run of `dense/freight` gave
398,000 rows/s with a write p99 of 1.44 s, and `dense/pause` still fell behind. Hash partitioning gives
every hot tablet the same traffic, so all of them reach the merge threshold within a few seconds, on all
servers. That wave takes the disk from the logs.

**Choice.** A merge step waits for a rate that is the recent flush rate, times the square of the tablet's
segment count over twice the fan-in. A server that ingests little is not paced, nor is a tablet at the
limit on segments. A merge that waits also gains inputs, so less is rewritten.

| Single runs, 400,000 rows/s offered | Rows/s | Write p50 and p99 | `dense/pause` |
|---|---|---|---|
| Unpaced, 75 s | 398,000 | p99 1.44 s | Falls behind |
| Paced, 60 s | 406,000 | 10 and 95 ms, flat | Outage 0.46 s; caught up in 10.5 s |

The paced run compacted 2.9 GB. It also has jemalloc keep free pages for 10 s instead of 2 s, so that a
flushed memtable's pages are reused and not faulted in again; the two were not measured apart.

**Cost.** Under heavy ingest, a scan or a lookup meets about twice as many segments.

**Two corrections,** from the simulator (simulation-findings.md). A step that is already waiting starts
as soon as a flush waits for compaction, and no step waits longer than the 4 s window of the flush rate.

# 2 TB on a server with 64 GiB

**Question.** Does anything in memory, or in a restart, grow so fast with the stored data that 2 TB per server fails? No server
of that size was run. This extrapolates from two sizes.

## Measurements

`bench/storage/growth.py`: three servers of 512 MiB with 48 replicas each, and rows of 250 stored bytes. One run on a busy machine,
45 s after each load. All servers are killed and restarted together, with a warm page cache. Figures are per server.

| | 1.5 million rows | 15 million rows |
|---|---|---|
| Stored MiB; segments; files | 351; 210; 47 | 3,564; 99; 58 |
| Restart until the cluster is healthy, s | 0.45 | 0.45 |
| Its CPU time, s; MiB read | 0.14; 180 | 0.17; 196 |
| Heap afterwards, of which memtables, MiB | 13.2, 11.8 | 3.4, 0.1 |
| Indexes and key filters of the led tablets, MiB | 1.34 | 10.0 |

A run with 884 segments in 254 files, before the merges had ended, took 0.61 s and 0.16 s of CPU time. A restart reads the log and
no segment, so neither its time nor its heap followed the data.

## Memory

| Use | Rule | At 2 TB in 2,000 replicas |
|---|---|---|
| Not evictable | About 500 bytes per segment with its extent and file, and 24 per 64 blocks with delete vectors | 30 segments per replica: 32 MB |
| Indexes and all key filters of the leaders | Measured: 0.28% of the stored bytes | 5.6 GB, of a cache of 12.8 GiB |
| The indexes among them | 250 bytes and two keys per block | 0.5 GB, of their share of 3.2 GiB |
| Memtables, requests and the log's entries | Fixed shares of the limit | Unchanged |

So a cold get keeps its two reads. The filters matter only for inserts, since updates skip those of the oldest segments. If a server
led all its tablets, inserts would need 17 GB, and about every other one would read a filter.

Narrow rows have more blocks per byte. At 40 bytes per row, the leaders' indexes take 2.5 GB and still fit, but their filters take 25 GB: an insert
of a random key then reads a filter in most segments. At the 5.5 bytes of a sensor row the indexes take 18 GB, so only the
time ranges in use stay cached. Both cost reads, not memory, since everything in the cache is evictable.

## Restart

| Step | Bound | Time |
|---|---|---|
| Replay of the log | 768 MiB, or 4 GiB while a follower lags | At the measured 1.2 GB per CPU-second: 0.7 to 3.6 s |
| Opening each extent file for its size | 33,000 files of 64 MiB; 60,000 if no two segments share one | At an assumed 0.2 ms for an uncached inode: 7 to 12 s |
| Decoding the checkpoints | 60,000 summaries of about 130 bytes | Under 0.1 s |

That is at most 16 s. The indexes load on demand: 0.25 MB for a tablet of 1 GB.

## What grew too fast

- **Open files.** A server kept 64 extent files open, in a list. With tens of thousands, nearly every read of a cold lookup would open and close
  its file. The limit is now a sixteenth of the descriptor limit, up to 4,096. That covers the oldest segments of the leaders, where most
  lookups end. The gain was not measured, since no run had that many files.
- **Still linear:** a merge holds the indexes of its inputs and of its output. That is 13 MB for a tablet of 10 GB, but 540 MB if
  its rows are a sensor's.

## Repair

The 299 other servers each receive 6.7 GB, which is 7.4 MB/s for 15 minutes. A single replacement would need 27 minutes on 10 Gbit/s,
so the target holds only for a repair that is spread over the cluster.

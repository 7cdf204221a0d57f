# The log goes first on a saturated disk

**Problem.** After the changes of [write stalls](write-stalls.md), `steady/silent-loss` still had outages of 0.5 to 5 s, and scans of
21 s in two repairs. The result followed the machine, and nobody knew why.

**Method.** Each second, the device's counters were recorded beside a server's metrics and the kernel stacks of its threads. The
machine was shared with other load throughout, and each figure is one run.

## The cause

The virtual disk has a slow mode. For 2 to 20 s at a time, its requests take 15 to 70 ms instead of 0.3, and it writes 400 to
550 MB/s instead of over 1,100. Once it wrote 37 to 170 MB/s for eight seconds. It often follows a burst, such as a repair.

| Six servers, at 200,000 rows/s | MB/s |
|---|---|
| Log | 205 |
| Flushes | 135 |
| Compactions | 150 written, and 200 read |

So the first two fit in the slow mode, and all three do not. Yet compactions kept writing 130 MB/s there, and the log got the rest. A sync that
waits longer has more bytes to write, so syncs grew to 0.6 to 0.9 s. Three controllers were meant to prevent that:

| Controller | Why it did not act |
|---|---|
| `AdaptiveRateLimiter` | Its floor is three times the log's rate, which is more than compactions and copies use. |
| `WorkerLimit` | Its base is the latency while the group is idle. The other servers of the disk raise that base, so the limit *rose* in a stall. |
| `CompactionPacer` | It holds compactions at the rate of flushes, whatever the latency. |

The slow scans have the same cause. A scan's cold reads depend on each other, so it takes a hundred times as long when they do, and
the next scans queue behind it: 13 s in one such period, with a worker limit far above 1. The guess that scans wait for paced work was wrong.

The slow mode comes at random. To compare builds, a `blkio` control group limited the writes of the whole run at fixed times. That gave the same symptoms.

## Compactions and copies

`steady/silent-loss` with the fault after 90 s. Writes were limited to 400 MiB/s for 20 s before the fault, and to 550 MiB/s in the repair.

| Each row adds to the one before | Slowest probe at 400 MiB/s, s | In the repair, s | Repair, s | Requests that waited for memory |
|---|---|---|---|---|
| Before | 0.99 | 0.61 | 11.4 | 195 |
| `QueueingDelayLimiter` | 0.42 | 0.22 | 12.5 | 0 |
| Smaller jobs, and tablets above 24 segments first | 0.22 | 0.52, in a slow period of the disk itself | 13.9 | 0 |
| No `CompactionPacer` except beside copies | 0.18 | 4.3: the disk fell to 37 MB/s | 21 | Many, in that period |

At that limit the repair cannot take less than about 9 s.

- **The base is a minimum.** A mean, or the latency of idle periods, includes the queue of the disk's other users. A disk that is slow but not busy has no delay,
  so it keeps its rates.
- **The square.** A fixed number of bytes for each sync was the first idea. It cannot give 200 MB/s at 5 ms, which a repair needs, and also almost nothing at 40 ms.
- **The limiter alone lasted 15 s.** The tablet with the most frequent keys gains a segment every 0.6 s, and its merge waited for the end of a job with 64 MiB of other
  tablets. At 46 segments, it raised the rate for all. With small jobs, the highest count was 25 after the same 20 s.
- **The pacer then kept the debt.** At an eighth above the flushes, the count stayed at 24 for the rest of the run, which left no reserve for the next slow period.
  Without it, the backlog is gone within 4 to 6 s.
- Disk rates now follow the time on the log thread. A busy loop had counted as a slow disk.

## When the log and the flushes alone exceed the disk

Someone must wait then. It used to be everybody, inside the log: each leader admitted 35 MB, and every sync carried them. Large requests now get
1 MiB divided by the queueing delay in seconds. The slowest request, in s, with a quarter of that constant:

| | 120 MiB/s for 6 s: without | With | 280 MiB/s for 10 s: without | With |
|---|---|---|---|---|
| Single-row write | 5.2 | 0.89 | 1.2 | 0.61 |
| Scan | 3.1 | 1.4 | 1.4 | 1.1 |
| Batch | 5.6 | 5.8 | 4.6 | 5.4 |
| Probe | 5.0 | 5.3 | 1.1 | **3.9** |
| Mean log sync | 0.3 to 1.3 | 0.04 to 0.11 | 0.10 to 0.22 | 0.04 to 0.05 |

**The probe is no small write.** It sends a row to each of 667 tablets ten times a second, which is more than any one batch writer sends to that server. So it waits with the batches,
and no fair rule would favour it. Without the limit, the log took bandwidth from the flushes, and the memtables absorbed 2 s of the excess. The constant was raised fourfold
to keep some of that, and so that a delay of up to 0.18 s from the disk's other users does not slow this workload. That value was not run at these two limits.

## On machines of their own

Alternating pairs of the whole `steady/silent-loss` with seeds 41 to 43, without a limit. The first machine isolates this change. The second also has the changes to elections and to the
repair planner. In each cell the older build comes first.

| Against 72bf648e | Seed 41 | Seed 42 | Seed 43 |
|---|---|---|---|
| Outage, s | 3.2; **1.0** | 4.7; **2.2** | 2.6; **0.76** |
| Slowest probe before the fault, s | 1.2; 0.75 | 0.95; 2.8 | 1.5; 0.94 |
| Repair, s | 31; 30 | 34; 30 | 24; 18 |
| Scan p99 in the repair, s | 26; 4.6 | 14; 16 | 15; 0.57 |
| Elections | 3,880; 688 | 3,540; 690 | 1,860; 681 |
| The processors' wait for their host, s | 30; 10 | 108; 985 | 4; 35 |

Against c3bcac13 the outages were 14, 2.5 and 9.4 s, and then 0.70, 1.9 and 2.4 s. [Performance](../../docs/performance.md#the-loss-of-a-server) has those runs.

**The guaranteed rate was raised afterwards.** All runs above had 4 MiB/s plus a quarter of the log's rate. On a machine with a load average of 200 and a shared disk, the history
test then once failed to become healthy within 120 s, with replacements pending. Its logs were lost, and about 25 repetitions of that fault converged within 11 s, so the cause is not known.
But a light log beside a busy neighbour left repairs a quarter of the 8 MiB/s each of reads and writes that they had before, and a server of that test holds
700 MB after four minutes. The floor is now 16 MiB/s, against 12 in `steady` before.

## What it costs

`large_tablet.py --row-count 9000000 --paced-rows-per-second 120000`, limited to 500 MiB/s throughout, one pair:

| | Before | After |
|---|---|---|
| Load, rows/s | 225,000 | 227,000 |
| Slowest write to it, in the load and in the repair, ms | 285; 311 | 304; 251 |
| To another table | 299; 155 | 268; 131 |
| Repair, s | 13.6 | 12.7 |

`dense_overwrites.py --duration 60`, limited to 600 MiB/s, had 318,000 rows/s in its second half with both builds.

In a pair of `large_tablet.py` without a limit, the new build met the disk's slow mode for most of its load. The tablet then passed 48 segments, its writes were paced for 3 s, and the slowest took 0.8 s.

## Rejected by reasoning

| Option | Why |
|---|---|
| The idle I/O priority for background threads | `mq-deadline` then delays them for up to 10 s while any other request is in flight, also while they hold file system locks. Most of the queue is in the host anyway. |
| Defer flushes too, up to the memtable budget | Absorbs under a second here, and leaves no room for the flush that must follow. |
| Fair admission by writer | A batch needs all of its servers, so they must agree on the order; see [write admission](write-admission.md). |
| Credit for a follower whose memtables are full | Its memory would have no bound. No apply was deferred in any limited run with both changes. |

## What stands in the way

**The target of 0.3 s is missed in every run.** What remains are log syncs of 0.2 to 0.3 s on all servers at once, of which a write needs two or three, and periods in which the disk gives less than the 340 MB/s
of the log and the flushes. The outage is then the length of the backlog.

**It is not shown that the disk must do that.** The guess was that its bytes alone cause the slow mode. But directly after each run on the second machine, `bench/disk_stalls.py --duration 45` wrote 500 MB/s, and its slowest sync
took 24, 25 and 26 ms. The workload differs in its duration, its 38 GB of files, its 200 MB/s of reads, its overwrites of recycled log files and its 4,000 cache flushes a second. Adding those to that script one at a time
would show which of them the servers should avoid.

The log has 317 bytes for each row and replica, against 205 in a segment, since an entry averages 1.3 rows. Compressing whole batches of the log needs a new format.

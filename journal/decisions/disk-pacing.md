# Pacing background disk transfers

**Problem.** On disks limited to 125 MiB/s, compactions raised the write p99 from about 40 to 70 ms, while the
mean log sync stayed below 0.9 ms and so lowered no worker limit.

**Measurement.** One thread synced 8 KiB every 2 ms, and another wrote with `O_DIRECT`. Single runs of 5 s.

| Background writes | Sync p50, p90, maximum, ms |
|---|---|
| None | 0.4, 0.7, 3.3 |
| 50 MiB/s, evenly in 1 MiB | 0.3, 0.7, 2.1 |
| 50 MiB/s, in bursts of 16 MiB | 0.7, 1.0, 95.7 |
| 100 MiB/s, evenly | 0.9, 1.8, 5.0 |
| Unlimited, in 1 MiB | 0.9, 93.6, 95.8 |
| Unlimited, in 256 KiB | 0.6, 83.6, 89.4 |

Such a disk has a budget for each 100 ms. It gives no warning before that is used up, and then stalls every request.

| Option | Verdict |
|---|---|
| A lower limit on worker time | No help: one flush, or two steps of compactions, are a sufficient burst. |
| Smaller writes | No help, as the last row shows. |
| A configured rate | Needs the disk's speed, which changes when burst credits run out. |
| An even byte rate that grows slowly, and only while it is in use | Chosen. A small excess causes only a short stall, which is the signal. |

Flushes are paced too, since they are the largest bursts. The floor of three times the log's rate keeps them ahead of
the writes. Large buffered writes start their writeback at once, or the final sync would be the burst.

**Wrong guess.** Stalls were first attributed to the background only while it used a tenth of its limit. When a
modelled disk fell from 2,000 to 40 MiB/s, the stalls became the base, and the log waited 99% of the time. Now 16 MiB/s
always count as activity.

**Result.** On the 125 MiB/s disks, the lowest limit among the servers was mostly 100 to 140 MB/s in three repairs,
and 57 to 115 in a fourth. No unpaced run was made there. [repair-latency.md](repair-latency.md) compares both on one
fast disk.

**Possible costs, not settled.**

- `dense/pause` caught up in 21 s on a starved machine. At 300,000 rows/s it took 4.7 s without the rate limit
  and 7.4 s with it, at load averages of 58 and 74. The limit makes a round smaller than 2 MiB there, and each takes
  several iterations of a busy loop. 50 rounds a second instead of 80 would undo that; it was not measured.
- Writes to one tablet of 5.6 GB stalled for up to 11 s in its repair. Flushes that wait for compactions lower the
  log's rate, and so the floor of those compactions. Lifting the limit while they are urgent was not measured either.

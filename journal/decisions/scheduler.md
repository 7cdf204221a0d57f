# Scheduling groups

**Problem.** Each overload had been patched with its own constant: 250 tablets per second, a compaction rate
derived from the flush rate, a paced queue in the master, and a poll for admission. None measured what
clients felt. [delay-window.md](delay-window.md) covers the network.

| Option | Verdict |
|---|---|
| Byte rates for each disk, as in ScyllaDB | Not built: they need the disk's speed, and say nothing about CPU. |
| A fixed target for the latency of log syncs | Not built: on a slow disk, or at peak load, every group would stay at its minimum. |
| A limit in worker time, steered by log syncs against their latency while the group is idle | Chosen. It has no unit, and one signal includes the queues of the disk, the cores and the loop. |

## What each removal gained or cost

A quiet 32-core machine, `dense`, 400,000 rows/s. Every run passed its checks. `011065e` has the new copies and
the compaction pacer. `537e5b1` has neither the pacer nor admission by polling.

**The compaction pacer.** `dense/freight` for 55 s, one run each.

| Commit | Rows/s | Write p50, p99, p99.9, ms | Compacted | Rows per CPU-second |
|---|---|---|---|---|
| `011065e` | 399,800 | 11, 1,196, 1,524 | 2.3 GB | 58,100 |
| `537e5b1` | 406,500 | 16, 252, 516 | 8.4 GB | 54,000 |

The tail is shorter. Merges start earlier and so rewrite more, which cost 7% of the rows per CPU-second in this run.

**250 tablets per second.** `dense/kill`, three runs each. The released version took 2.2 to 3.2 s, with ratios
of 0.9 to 7.5; it was not run again here.

| Commit | Repair, s | Write p99.9 in the repair, over that before |
|---|---|---|
| `011065e` | 3.9, 3.5, 1.4 | 10.5, 1.5, 1.4 |
| `537e5b1` | 2.0, 1.4, 2.6 | 2.5, 2.1, 3.0 |

The second also copies from a leader only while the follower is busy. It meets the target of 3 s, and misses
that of a ratio of 2.

**Not measured alone:** admission by polling, the paced task queue, and the pause between rounds of catch-up.

**Kept: the frame pacer.** It batches the foreground's own packets by their measured delay, and no group does
that. frame-pacing.md shows what its removal would cost.

## What the signal misses

- **Scans.** At 100,000 rows/s, eight full scans raised the write p50 and p99 from 3.9 and 18 ms to 19 and 56 ms.
  The target is twice. Six servers and the clients share the cores there.
- **Compaction on real machines.** While merges wrote about 60 MB/s, the mean log sync stayed below 0.9 ms, so
  the group was not held back. Yet the write p99 was 65 to 70 ms, against 36 to 46 ms later in those runs.
  The latency of commits may be the better signal; it was not tried.

## The simulator

Servers now pay for tasks, socket calls, segments and disk transfers. The first 300 seeds with the three overload
faults all passed. They took 30 s with six jobs on a busy machine; 100 seeds had taken 13 s with four.

## One estimator, and the remaining constants

`InterferenceEstimator` now steers the worker limits and the byte rates of [disk-pacing.md](disk-pacing.md).

| Change | Gain or cost by itself |
|---|---|
| The scrub's 2 MiB/s becomes its floor, with 0.5% of a worker above that | Not measured. It no longer reads a large extent in one burst. |
| Catch-up gets a rate | After a 15 s pause it took 1.3 s at 100,000 rows/s. At 400,000 it took 21 s, on a machine whose CPUs waited for their host; no unpaced run was made beside it. |
| Background threads get `SCHED_BATCH` and 10 ms slices, so that others preempt them | None. Write p99 in `dense/full-scans` was 77, 63 and 58 ms with it and disk pacing, and 53, 60 and 56 with neither, against 17 to 22 without scans. Added in `bbd411a`, and removed. |
| Scans may fall to 0.25 workers instead of 1 | None shown: 59, 133 and 93 ms against 18, 21 and 92 without scans, on that starved machine. |
| The `balancing` group is removed | It had no user. A master's steps are bounded by their own budgets. |

The masters' queues of lookups, DDL requests and reports were read again, and each has a bound.

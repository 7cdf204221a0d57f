# Repairing a large tablet under full load

**Problem.** Two loops could last for ever.

1. The leader keeps at most twice its log limit for a copy. If more is written meanwhile, the learner needs
   another copy, which was again the whole tablet.
2. The voters commit without the learner. One that is no faster than they are never catches up, as
   simulation seed 131150248 showed.

| Option | Verdict |
|---|---|
| Pin the log without a limit | Rejected: it is shared, so one stuck copy would fill the disk. |
| Stream entries to the learner during the copy | Not built: it needs a replica with a log and no state. |
| Send only the extents that the learner lacks | Chosen for 1. Extents are immutable and have checksums, so the request lists those that it holds. A corrupt replica lists none. |
| Promote a lagging learner, so that commits wait for it | Rejected: with two other voters they would not. |
| Refuse some writes while the learner does not gain | Chosen for 2. |

The limit starts only after 3 s of catch-up, so ordinary repairs never meet it. Each round of catch-up renews
it for 200 ms, so a learner that stops cannot stop the writes.

In `CopyTest.LearnerCatchesUpWithWritesThatAreFasterThanItsLink`, the writes are twice as fast as the
learner's link.

**Wrong guesses,** both found by the tests. Extents matched nothing at first, because each replica flushes at
its own times; a receiver now returns to its previous source. And the learner's progress was kept with the
peer's queue, which empties between rounds, so the limit never began.

## Writes that are faster than the copy

Nothing slowed the writes during the copy itself, so each repeated copy could be longer than the last. Now the
receiver of a repeated copy reports each chunk to the leader, which lets the log grow by half as much. A fixed
budget of writes per copy would need no message, but would stop them until the copy ends.

`CopyTest.RepeatedCopiesGainOnWritesThatOutrunTheLog` first had a log that held 0.6 s of writes, and never
converged: about 1 s passes between two copies, without a limit. The log must hold several seconds of writes.

| `dense/kill-large-tablet`, one 32-core machine, single runs | Copied | Repair | Rows/s | Write p99 before, in the repair, ms |
|---|---|---|---|---|
| 2 million rows preloaded, data in memory | 0.9 GB | 7.5 s | 525,000 | No write over 92 |
| 20 million rows, on one disk | 5.6 GB | 33 s | 178,000 | 299, 8,520 |

Both needed one copy, and passed their checks. The cause of the long stalls in the second was not found.

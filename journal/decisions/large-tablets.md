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

## Resuming a copy

A copy wrote one file, which any error discarded. At 100 MB/s, a 10 GB tablet so needed 100 s without one silence of 400 ms.

| Option | Verdict |
|---|---|
| Repeat the failed fetch | Added second, for large tablets, since one segment can have most of their bytes. It covers no restart of the source. |
| Finish the file when the copy fails | Not built: it leaves a partial extent in it, and a 10 GB file frees its space only as a whole. |
| End a file with the first extent beyond 32 MiB, and list the finished extents as held in the next request | Chosen. The source needs no change. An interruption loses the last file. |
| Log the finished extents, for a restart of the receiver | Not built: it needs a record type, and a rule for when they expire. |

In `InterruptedCopyTest`, an interruption after 30 of 40 extents costs less than three more, instead of 30.

## A state that outgrew its copy

`KnownIssueRepeatedCopiesDoNotGainOnAGrowingState` was blamed on the writes. **In fact no byte of an extent ever arrived.** The checkpoint's
state came in the first response, which took longer than the connection's silence timeout, and later than the 10 s after which the
source forgets an idle copy. A master's whole catalog is such a state. States beyond 2 MiB in a copy now travel in its stream.

That copy then ended after 9 s, with 8,300 entries to catch up. Two writes for every three sent would have taken until 95 s, so an
active limit now admits one. The writers get half as much for half as long. The test needs one copy now, so it no longer expects a second.

Limiting the writes during a first copy would bound the backlog too. It was rejected: eight copies share the receiver's rate, so a
tablet that catch-up could easily follow would be slowed.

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

**Not solved.** Nothing slows the writes during the copy itself, and a compaction at the source makes the
learner's extents useless. A tablet that changes faster than it can be copied still waits for its load to fall.

# Open: one large row exceeds a small memory limit

**Shown by** `storage/large_row_exceeds_memory_limit`, the expected failure for a limit that [the design](../decisions/memory-limit.md#not-solved) left open.
Rows of 30 MiB take servers with a limit of 64 MiB past 100 MiB. Each logs its warning.

**Cause.** The received frame, the log's batch, the memtable and the flush each hold the row, and an idle server takes 11 MiB.

**Attempt.** The log's buffer is reallocated when the padding follows a large record, and is kept for reuse. Reserving it once, and
freeing it after the sync, gave these peaks of the three servers, in MiB:

| Limit | Before | After |
|---|---|---|
| 64 MiB, two runs | 104 to 135 | 98 to 123 |
| 128 MiB | 134 to 135 | 104 to 159 |
| 256 MiB | 134 to 158 | 108 to 153 |

That met no limit which was missed before, so it was not kept. Two copies already exceed 64 MiB: the log, the memtable and the segment
writer would all have to work on the frame's own bytes. Refusing the row would break the documented row size of 32 MiB, and a follower
with a smaller limit than its leader's could not refuse it.

At 128 MiB the peaks were too brief for `MemoryLimiter`'s warning, which waits until the budgets are at their minimum.

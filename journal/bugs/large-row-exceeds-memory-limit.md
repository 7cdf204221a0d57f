# One large row exceeded a small memory limit

**Found** by a model that tested storage, as a limit that [the design](../decisions/memory-limit.md#not-solved) left open.
Rows of 30 MiB took servers with a limit of 64 MiB past 100 MiB.

**Cause.** The received frame, the log's batch, the memtable and the flush each hold the row, and an idle server takes 11 MiB.

**Attempt.** The log's buffer is reallocated when the padding follows a large record, and is kept for reuse. Reserving it once, and
freeing it after the sync, gave these peaks of the three servers, in MiB:

| Limit | Before | After |
|---|---|---|
| 64 MiB, two runs | 104 to 135 | 98 to 123 |
| 128 MiB | 134 to 135 | 104 to 159 |
| 256 MiB | 134 to 158 | 108 to 153 |

That met no limit which was missed before, so it was not kept. Two copies already exceed 64 MiB: the log, the memtable and the segment
writer would all have to work on the frame's own bytes.

At 128 MiB the peaks were too brief for `MemoryLimiter`'s warning, which waits until the budgets are at their minimum.

**Fix.** The leader rejects a row, or an atomic group, above a sixth of its divisible memory, with a row error that names `--memory-limit`.
That is 32 MiB at a limit of 256 MiB, so larger servers are not affected. A larger row that is already stored can be updated.
The first version did not let it grow, which a tester showed to reject ordinary updates after an upgrade.
`IsolationTest.RowThatDoesNotFitTheMemoryLimitIsRejectedAlone`.

That was not enough: twelve rows of the largest allowed size, instead of three, peaked at 88, 169 and 448 MiB with limits of 64, 128 and 256.
A merge held one such row of each input. It now frees a row of two blocks or more after decoding it, and reads it again when it is written.
The writers free their buffers after such a row. The same runs peak at 60, 101 and 200 MiB. Merges read those rows twice.
`MergeMemoryTest.HoldsOneLargeRowAtATime`.

**Remaining.** Fifty to seventy such rows without a pause peak at 70, 124 and 309 MiB. With rows of 4 MiB, the first is still 66, so a lower size
limit would gain little. An allocator that keeps no free pages still peaks at 65 and 295 MiB on one server, so that was a wrong guess.
No heap profile was taken. `stress/many_large_rows_exceed_memory_limit` is the expected failure.

A follower with a smaller limit than its leader's cannot refuse a row, and neither does a standby.

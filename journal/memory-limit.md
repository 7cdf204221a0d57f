# Part of the memory limit stays outside the budgets

**Problem.** The budgets were shares of the whole `--memory-limit`, and a server with 64 MiB peaked at
161 MiB in `dense/larger-than-memory`.

**Finding.** A sampled heap profile of a shorter run (jemalloc, RSS 124 MiB) peaked at 65 MiB of live
memory: 18 in memtables, 12 in decoded pages, 8 in running compactions, 7 in frame buffers, 4 in log
buffers and 4 in 1,900 connections; the pages and the compactions overlap. So about half of the RSS was the
program and the allocator's free memory, and much of the rest has no budget and does not shrink with the
limit.

Peak RSS of the largest server after 1.5 million rows, glibc's allocator, one run each on a shared machine:

| Limit | No reserve | Reserve of min(limit / 2, 64 MiB + limit / 8) |
|---|---|---|
| 64 MiB | 92 | 74 |
| 128 MiB | 117 | 93 |
| 256 MiB | 146 | 126 |

**Choice.** A reserve of min(limit / 2, 64 MiB). The second term was dropped because the 256 MiB runs had
room to spare; that case was not measured again. Smaller memtables cost compaction: 2.56 GB against
2.11 GB at 64 MiB, and 1.94 against 1.67 GB at 128 MiB.

**Not solved.** With 2,000 replicas and 2,000 clients, about 55 MiB is outside every budget, so a limit of
64 MiB is exceeded. The limit is a plan, and nothing measures the heap to enforce it.

**Wrong guess.** The log's size was tied to the limit too, to save disk when hundreds of servers share one.
At 64 MiB that was 2 s of log, so a follower that lagged for 2 s got copies, and lagged more. The log may
now always grow to 1 GiB.

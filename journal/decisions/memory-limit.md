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

That was not enough. With 2,000 replicas and 2,000 clients, about 55 MiB was outside every budget, and
nothing measured the process.

**Wrong guess.** The log's size was tied to the limit too, to save disk when hundreds of servers share one.
At 64 MiB that was 2 s of log, so a follower that lagged for 2 s got copies, and lagged more. The log may
now always grow to 1 GiB.

## Enforcing the limit

An overloaded server with 128 MiB peaked at 172 to 202 MiB (the workload of [overload.md](overload.md)).

| Change, each on top of the last | Peak RSS, MiB |
|---|---|
| The `Writer`'s window | 155; 158 |
| Large requests wait in their sockets | 144 |
| Blocks and concurrent compactions sized by the limit, memtables at 30% instead of 35%, and `MemoryLimiter` | 99 to 103 in seven runs |

The parts of the last step were not measured apart. `MemoryLimiter` reads the RSS. Above 75% of the limit
it purges jemalloc's free pages, and if that does not suffice it cuts the memtable budget and the cache by a
tenth, every 20 ms. Refusing writes while the RSS is high was rejected by reasoning: memory that no write
frees, such as that of connections, would stop a server for good.

| Limit | Workload | Peak RSS, MiB |
|---|---|---|
| 64 MiB | `dense/larger-than-memory`, 1.5 million rows, 2,000 replicas and 2,000 clients | 48 (74 in the table above) |
| 64 MiB | Overload | 59 |
| 32 MiB | Overload | 46 |

So the minimum limit is now 64 MiB, not 8. Under overload at 128 MiB, each server purges 5 times per
second; what that costs in page faults was not measured.

## The limiter overreacted

In a sustained run at 96 MiB whose flushes were starved of CPU and disk, the budgets fell to a fifth,
although the RSS never passed 84% of the limit. A tenth every 20 ms reaches the minimum in 0.3 s, sooner
than a flush frees anything, and the budgets recovered only below 65%. Meanwhile the segment count rose
from 4,200 to 11,000. The budgets now follow the excess: 100% at 75% of the limit, and 20% at 85%. A unit test
shows the difference; the failed run was not repeated. Under overload at 64 MiB, one pair of runs peaked at
86 MiB before this change and 94 after; the later build also had parallel compression.

## Threads cost memory

The kernel's peak RSS under overload, with servers on their own cores and requests of up to 4 MiB:

| Limit | Cores | Variant | Median and peak RSS, MiB |
|---|---|---|---|
| 64 MiB | 3 | Before offload threads | 69, 84 |
| 64 MiB | 3 | With them | 74, 96 |
| 64 MiB | 3 | The same, without jemalloc's thread caches | 60, 77 |
| 64 MiB | 1 | | 56, 67 |
| 128 MiB | 3 | With offload threads | 103, 119 |

A heap sample had 14 MiB in received frames and 9.5 in one merge. A tablet server now uses at most one core
per 40 MiB of its limit. At 64 MiB, overload still exceeded the limit, by 3 MiB in that run. A replica
checksum is outside the budgets too: it held 30 MiB on three scan threads.

## A merge held twice what it needed

Heap samples under overload had 49 MiB in one merge at a limit of 256 MiB, and 14 MiB at 64. Each input kept
its encoded block after decoding it, and its decoded strings grew by doubling. Now the encoded block is freed,
and the strings are reserved from the size of the first page. The two were not measured apart, and the later
runs also have the smaller window of [overload.md](overload.md).

| Limit | Kernel's peak RSS before, MiB | After |
|---|---|---|
| 256 MiB | 233, 234, 234, 252, 232 | 219 |
| 128 MiB | | 110, 104 |
| 64 MiB | 77 (63 before the final checks, with the heap profiler) | 62, 59 |

Smaller blocks would have saved more. They were rejected by reasoning: scans pay for each block.

## Small updates of large rows

Admission counts a request's bytes, and one increment of 20 bytes reads and logs a whole row. One call that
increments 1,200 rows of 500 KB in 600 tablets took servers with 128 MiB to 257 MiB, since each tablet may
read one row whatever its share of the request's limit.

| Option | Verdict |
|---|---|
| Charge each request an estimate from the tablet's largest row | Rejected by reasoning: unknown after a restart, and one outlier would slow every write |
| Let evaluations wait for memory | Rejected by reasoning: a second queue, with timeouts and fairness of its own |
| **Count the rows that were read and merged, and refuse with `OVERLOADED` past two write budgets** | Chosen: 109 MiB, and 3.1 and 3.9 s for the call instead of 4.3 and 4.8 |

## Not solved

At 64 MiB, one overloaded run on an idle machine peaked at 65 MiB, counting its final scan and checksums.
A single request of tens of MiB is admitted whatever the limit, and is held more than once.
Scans are not slowed while their responses wait to be read: past a bound, the connection is closed.

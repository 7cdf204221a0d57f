# Back pressure starts in the client's window, and large requests wait in their sockets

**Problem.** Offered three times its capacity, a cluster kept applying rows, but almost no write succeeded:
7,396 of 7,580 failed, and the rate of completed rows fell to about 100 per second
([write-admission.md](write-admission.md)).

**Method.** `dense/overload` with 3 tablet servers pinned to one core, 128 MiB each, 440 tablets, 16 writers,
200 small clients and one analyst, a 10 s timeout, 15 to 20 s. Goodput counts the rows of completed batches.
The machine was shared, with a load average of 80 to 290 on 32 cores, so the capacity itself varied between
55,000 and 115,000 rows/s. No run had an election or a wrong answer.

**Cause.** Each `Writer` kept 64 MiB pending. Sixteen of them hold 1 GiB, over 30 s of work, so every write
waited past its timeout. Its rows were still applied afterwards, ahead of newer ones.

| Option, each on top of the last | Offered | Goodput, rows/s | Requests refused | Small writes, p99 in ms |
|---|---|---|---|---|
| 1. Before | 225,000 | 22,300; 16,500, all in the first seconds | 62%; 63% | 5,243; 6,029 |
| 2. The window is 1 MiB plus the bytes completed in the last 2 s | 225,000 | 82,200; 62,800 | 37%; 38% | 2,425; 3,310 |
| 3. Large requests wait in their sockets | 150,000 | 65,900 | 12% | 2,015 |
| 4. A memtable reserve for small writes, and the enforced memory limit | 210,000 | 76,800 | 18% | 2,720 |
| 5. Small writes go first in the admission queue | 210,000 | 77,500 | 7% | 991 |
| 5, with the other changes of that hour | 225,000 | 114,800; 76,800 | 4%; 5% | 500; 655 |

The rows with two values were run alternately. The window alone restores the goodput. The later steps save
memory ([memory-limit.md](memory-limit.md)) and protect small writes.

| Three alternating runs of option 5 | Goodput, rows/s |
|---|---|
| Closed loop, one batch per writer | 55,300; 67,500; 70,400 |
| 300,000 rows/s offered | 66,400; 62,900; 69,100 |

The writes that fail now are the ones that the generator drops, because its `Writer` has blocked for 10 s.

**Fairness,** one run each on the same saturated core, with no failed small request:

| Load | Small writes, p50 and p99 in ms | Point reads |
|---|---|---|
| 208,000 rows/s offered to one tablet, which took about 85,000 | 43, 991 | 10, 73 |
| 8 analysts scan all columns back to back; all 10,000 rows/s are written | 67, 279 | 32, 172 |

**Wrong guesses.**
- The plan was a window per server that shrinks on `OVERLOADED`. It was dropped by reasoning: it moves the
  queue inside the client without shortening it, so the writes would still time out.
- The first run of option 2 gave 4,000 rows/s, and looked like a failure. Log syncs took 90 ms on average
  in it, because of other users of the disk, and the servers used half a core.
- A reserve for small writes did nothing by itself (option 4). They queued behind bulk writes, and as the
  newest they were the first to be refused.

**Compaction.** A tablet with over 48 live segments delays its flushes in proportion to the backlog, and
the full memtables then slow leaders and followers. A hard stop was rejected by reasoning: one long merge
would stop a server for minutes. In a unit test with slow compactions, a limit of 16 more than halves the
peak segment count. No cluster run was long enough at overload to reach the limit.

**Measured again, with offload threads.** 3 servers with 1 GiB in `/dev/shm`, each pinned to its own cores,
440 tablets, 6 s, a 5 s timeout, and a load average of 35 to 55. No run had an election, a wrong answer or a
failed small request, and the RSS peaked at 843 MiB. The first two rows alternated.

| Cores | Load | Goodput, rows/s | Small writes, p50 and p99 in ms |
|---|---|---|---|
| 1 | 620,000 rows/s offered | 416,000; 455,000 | 128, 754; 147, 729 |
| 1 | 1,900,000 | 449,000; 429,000 | 109, 696; 152, 745 |
| 4 | 800,000 | 801,000 | 4.4, 35 |
| 4 | 2,400,000 | 1,128,000 | 118, 803 |
| 4 | 1,200,000 to one tablet | 693,000 | 6.0, 59 |
| 4 | 20,000, and 8 scans of all columns | All | 4.8, 25; 6.5, 29 |

A few minutes earlier, one core had completed 597,000 of 1,350,000 rows/s, so the machine's noise exceeds
the 10% in question. With 256 MiB and 3 cores, one pair gave 484,000 in a closed loop and 383,000 of
1,500,000. The overloaded servers purged their allocator 800 times instead of 126, which may be the cause.

## The window did not limit the latency

Comparing two runs hid the loss in the machine's noise. The share of the *applied* rows that belong to
completed batches does not depend on that noise, and it showed that servers kept their rate while clients timed out.

3 servers pinned to one core each, in `/dev/shm`, 440 tablets, 64 writers, 200 small clients, 8 analysts,
800,000 rows/s offered (over four times the capacity), and a 5 s timeout, which is half of the workload's.
Single runs of 10 s at a load average of 55 to 135. No run had an election or a failed small request.

| Change, each on top of the last | Limit, MiB | Applied rows/s | Goodput | Share |
|---|---|---|---|---|
| Before | 256 | 163,000 | 70,000 | 43% |
| The target latency is at most an eighth of the timeout | 256 | 178,000 | 112,000 | 63% |
| No extra 1 MiB while writes take twice the target | 256 | 191,000; 176,000 | 181,000; 144,000 | 95%; 82% |
| | 128 | 121,000 | 87,000 | 72% |
| | 64 | 116,000 | 72,000 | 62% |
| A late write counts with target / latency of its bytes | 128 | 125,000 | 119,000 | 96% |
| | 64 | 84,000 | 83,000 | 99% |

The last was the root cause, found in a trace of one writer. Its pending writes share requests, so they
complete together, and all of their bytes returned to the window at once, however long they had taken. With
the batch that may exceed the window, it grew in each round trip: 2.4, 4.9, 6.3 MB, and then a timeout.

Three alternating pairs with `bench/sample_periods.py --cores 1`, 256 MiB, the workload's 10 s timeout and 12 s,
at a load average of 40 to 75. None had an election, a copy, or a failed small request or scan.

| Load | Goodput, rows/s | Applied rows/s | Peak RSS, MiB | Small writes, p99 in ms |
|---|---|---|---|---|
| Closed loop | 159,000; 181,000; 131,000 | 155,000; 181,000; 133,000 | 205; 210; 200 | 369; 197; 369 |
| Three times that | 212,000; 203,000; 172,000 | 215,000; 188,000; 160,000 | 225; 218; 230 | 475; 324; 696 |

Overload beats the closed loop, probably because each writer then merges more batches into one request.

On an otherwise idle machine, with 15 s, the closed loop gave 195,000, 206,000 and 205,000 rows/s, and three times
that gave 229,000, 230,000 and 236,000, with a peak RSS of 228 to 231 MiB.

**Wrong guess.** The allocator's purges were the suspect for the lost 21%. They cost 0.1 to 0.2 more page
faults per row and replica, but larger batches make up for that: 5.7 us against 5.9 in a closed loop.

**Fairness,** on the same cluster with 256 MiB and a 10 s timeout, one run each, with no failed small request:

| Load | Batches | Small writes, p50 and p99 in ms | Point reads |
|---|---|---|---|
| 630,000 rows/s offered to one tablet | 218,000 rows/s | 4.9, 154 | 3.2, 108 |
| 8 analysts scan all columns back to back | All 20,000 rows/s, p99 34 ms | 3.3, 21 | 2.9, 20 |

## Not solved

- `Table::WriteAsync` has no window, so an open-loop caller can still queue past its timeout.
- The window cannot go below one batch, so thousands of bulk writers on a small cluster can too.
- The window cannot tell queueing from distance. If an idle cluster needs over a quarter of the timeout
  for a write, a `Writer` sends one at a time.
- Scans have the lowest CPU priority. On one overloaded core they took 1 to 2 s, and with other programs on
  that core, up to a quarter of them passed a 5 s timeout.
- The drain after a failover was not measured.

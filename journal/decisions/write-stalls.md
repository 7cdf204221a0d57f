# Why writes stalled in the steady state

**Problem.** In `steady/silent-loss`, the slowest probe took 1.3 to 3.6 s at c7b0edb, and nothing in a server said why.

**Method.** The servers now log slow loop iterations, log syncs and flushes. Beside that, a script sampled the kernel stacks of the
loop, log and background threads, every server's metrics, and the device's counters. Halving the memory (448 MiB under a cap of
576) doubles the flushes, so 110 s reach the segment counts of three minutes. *Shared* runs had a load average of 45 to 120 on
32 cores and one disk for all; *quiet* ones a machine of their own. Each figure is one run, unless it is a list.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Flushes shared two threads with two compactions, delete vectors, scan preparation and file removal | Quiet: three flushes of 1.0 to 1.1 s, of which over 0.99 s without a thread, and a probe of 0.88 s | Flushes have their own threads, and go first in the write rate |
| Waiting scans held flushed memtables, which count against the budget | Shared: one server delayed 600 writes for 5 s while 19 to 81 scan tasks were queued and its flushes kept up; probe 1.9 s | A flush replaces the contents of waiting views. The same run then had no delayed write, and 0.27 s. |
| Compactions come in waves, because evenly written tablets reach a tier together | Quiet: the slowest write of 2 s was 22 to 60 ms between the waves, and 100 to 530 ms in them. Their rate varied from 46 to 343 MB/s, beside 130 of flushes. | `CompactionPacer`: 100 to 210 MB/s |
| The log filled each server's page cache | Shared: five of six runs stalled for 0.4 to 2.4 s as the cap was first reached. The device then wrote about 3 GB that the servers had not written, so reclaim had probably woken the flusher for the whole machine. | None; see the eviction below |
| With `discard`, removing files delays syncs | Eight files of 128 MiB at once: one sync took 133 and 177 ms, against at most 23 beside saturating reads or writes | One removal at a time, with pauses |
| A flush was delayed above 48 segments | Shared: from 90 s on, as the segments grew from 5,600 to 38,000 a server | Writes to that tablet are paced instead |
| The log's trailer ended inside a page of a recycled file, which the kernel read first | 11% of the log thread's busy samples | The trailer is padded |
| A catch-up read each uncached log record with its own synchronous request | By reading the code. Quiet: two repairs had copied all 4.3 GB, and were unfinished after 90 s with a pinned log. | The reads of a round are prefetched together |
| Merges read small inputs piece by piece | A third of the background threads' busy samples waited for reads | One request per input: the device's reads fell from 10,000 to 6,500 a second |

## Result

Quiet, `nyala bench run bench/workloads/steady/silent-loss.toml`. Each row is another machine, unless it says otherwise.

| | Slowest probe before the fault, s | From the fault on, s | Repair, s | Mean sync, ms |
|---|---|---|---|---|
| Before these changes | 0.49 | 0.88 | 12.9 | 3.2 |
| With them and the eviction, without the prefetch | 0.90; 1.6; 0.67 | 2.6; 3.1; 0.81 | Unfinished twice; 10.4 | 3.7; 3.5; 2.8 |
| Final, with faster copies and automatic splits too | 0.047; 0.055 | 0.079; 0.069 | 11.4; 11.4 | 1.2; 1.2 |

**The gain is not isolated.** Nothing in the last step explains syncs that are twice as fast before the fault, unless the eviction was
that harmful. The last machine may have had a faster disk, and no older commit ran on it. In the repair, the p99 of gets rose 3.5 times,
and that of scans 12 to 18 times.

Three alternating pairs on one further quiet machine compared release 0.4.0 with a build that had the eviction and the shorter catch-up, but no
prefetch. The final code was intended, but was not yet merged. A synced 4 KiB append took 0.18 to 0.25 ms between the runs.

| | Slowest probe before the fault, s | From the fault on, s | Repair, s | Delayed writes | Elections |
|---|---|---|---|---|---|
| 0.4.0 | 0.84; 0.88; 2.4 | 3.1; 6.4; 22 | 21; 32; unfinished | 2,790; 16,100; 36,000 | 5,195; 7,301; 5,329 |
| That build | 0.69; 1.1; 12 | 1.1; 2.1; 15 | 16; 22; unfinished | 0; 39; 29,400 | 726; 913; 4,109 |

The outage in the repair fell to a third in two pairs, and the stalls before the fault did not fall. The slowest logged operations were log syncs
of 0.3 to 0.6 s in the file system, on several servers at once. In the third pair the processors waited 187 and 200 s for their host, syncs took
up to 1.9 s, and both runs failed at `recovery_timeout`.

Shared, one run each, with the eviction and other changes of this release:

| | c7b0edb | After |
|---|---|---|
| `large_tablet.py --row-count 12000000 --paced-rows-per-second 200000`: slowest write to it; to another table, s | 2.1; 0.51 | 0.29; 0.38 |
| Its repair, s | 14.3 | 18.4 |
| `dense_overwrites.py`: second half, rows/s | 126,000 | 363,000 |

The second `dense_overwrites.py` ended after 57 s, with 50 segments per replica and rising, so its rate is not a sustained one.

## What failed

**More compaction made it far worse.** The first attempt gave merges three jobs and their own threads, since they had fallen behind.
Quiet, against the commit before it:

| | Slowest probe before the fault; in the repair, s | Slow syncs | Repair, s |
|---|---|---|---|
| Before | 0.49; 0.88 | 41 | 12.9 |
| Three unpaced jobs | 1.9; 24, with failed scans | 811 | Unfinished after 90 |

The host was contended in the second run (42 s of waiting processors, against 2.5), so the cause is not isolated. The two shared threads
had been an accidental rate limit. The adaptive limits did not replace it: their floor of three times the log's rate, for reads and
for writes, adds up to 1.3 GB/s for six servers, and each server takes the latency that the others cause for its base.

**Dropping each full log file from the page cache** (the commit "Drop the pages of a full log file from the page cache") looked like the
cure in one pair of shared runs: the slowest probe fell from 0.73 to 0.11 s, and the slow syncs from 37 to none. The quiet runs above did
not confirm it, and it makes every catch-up and restart read the disk. It was removed.

**Wrong guesses.** The event loop was never the cause: no iteration took 100 ms, and it had no major fault. An earlier attempt ran only
80 s, in which no flush is delayed yet.

## Options

| For | Option | Verdict |
|---|---|---|
| Waves | A random fan-in for each tablet | Spreads the lowest tier only, and no wave after a copy or a restart. Not built. |
| | A rate that follows the flushes, and doubles with the backlog | Chosen. It applies only after slow syncs, so an idle disk still merges at full speed. |
| Scans | Exclude their memtables from the budget | Unbounded memory |
| | Create the view when the task starts | Each caller would repeat its checks of leadership and schema |
| | Replace the contents at a flush | Chosen. The result equals that of a later view, while the history is pinned. |
| Backlog | Hold the tablet's writes in its pipeline | They would occupy the server's budget of bytes in flight |
| | Refuse with a retry delay, at a rate that halves with every four segments | Chosen, with a second merge of the newer segments during a long one |
| | Defer a follower's applies | Stops the flow control of all its tablets, so only as the bound at 144 segments |

## The roofline

The six servers share one disk, which wrote 1.4 GB/s or read 2 GB/s in a test. At 200,000 rows/s they write 200 MB/s of log and 130 of
flushes, and compactions read and write 150 each: about 40% of the disk's time. A repair of about 4.5 GB takes the disk another 5 s, so it cannot
end within about 7 s even if compactions pause. The log has 315 bytes for each row and replica, against 208 in a segment, because an
entry averages 1.3 rows. That is the next thing to cut.

**Not built.** Runs of bounded segments: end a merge's output at a size limit, install each piece with its inputs clipped to the
remaining keys, and release the inputs that are exhausted. The release of an idle log, which must also remove the spare files.

[The log's priority](log-priority.md) has since replaced the pacing of compactions, except beside copies.

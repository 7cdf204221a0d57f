# The steady state on real machines

**Question.** On one machine, six servers share a disk and a page cache, and [most remaining stalls](write-stalls.md) come from that sharing.
Do the stalls also end where each server has its own disk, four cores, and a round trip of 2 to 3 ms? `sustained` is the smallest shape that
answers this: nine servers, as in the baseline of c7b0edb, whose slowest probes were 3.8 s before the fault, 1.3 s at the failover and 3.6 s in the repair.

**Answer: no.** The targets of 0.3 s and 25 s are missed, and at full size the repair is no better than the baseline's.

## Runs

Each column is one run at 400,000 rows/s. The three later ones read every row back without a violation. They ran on two sets of machines,
and the baseline on a third, so small differences mean nothing: the first two columns of new code differ fourfold before the fault.

| | c7b0edb | 6eafe31e | c8848825 | c8848825, fault after 190 s |
|---|---|---|---|---|
| The lost server's directory, GB | 14 | 15 | 19 | 8.8 |
| Slowest probe before the fault, s | 3.8 | 1.1 | 4.1 | 1.3 |
| At the failover | 1.3 | 0.23 | 1.7 | 1.4 |
| In the repair | 3.6 | 10.2 | 3.7 | 1.5 |
| Repair, s | 53 | 87 | 60 | 23 |
| Write p50 / p99 before the fault, ms | 118 / 2,590 | 68 / 397 | 72 / 1,262 | 52 / 672 |
| Server CPU per row, us | | 26 | 24 | 22 |
| Elections | | 11,027 | 25,195 | 1,942 |

Between the second and third column lie the catch-up that ends despite slow reads, the log's prefetch, and placement by load.

## What the metrics showed

The last two runs sampled every server's metrics each 10 s.

- **The full shape fills these disks.** Each has 24 GB. In the first 20 s of the repair, 1,755 of 2,000 tablets were finished. Then
  servers began to alternate in and out of `low` space, and the rest took 40 s. In the same 10 s as the first such reports, the master
  requested 7,100 transfers of leadership instead of 450, and the slowest writes rose from 0.7 to 4 s. The code has a matching
  rule: `LeaderBalancer` takes every leadership from a `low` server, without its usual window, so the others lead everything. The last column was run to remove low space, and has no such wave.
- **A repair retains much log.** The eight logs grew from 6 to 19 or 20 GB together, in both runs, and were released only when the last
  tablets had finished. One slow tablet pins a server's whole log, just when the copies need the space.
- **The last tablets are slow even with space.** 1,925 were finished after 10 s, and the other 75 took 13 s more. They were [those of two slow receivers](repair-tail.md).
- **Compactions fall behind.** All four jobs of every server were running from 380 s on. A server had 35,000 segments
  before the fault in both runs, and 63,000 after 490 s.
- **Slow syncs are not the disk's.** Those of 100 to 150 ms that were read spent 6 to 18 ms in the file system. Slow loop iterations had 130 to 390
  preemptions. The machines were 57 to 79% busy, and the tunnel takes about one of their four cores at a higher priority. A network without it was not available.
- **The failover waits for the busiest loop.** In the last column, seven peers suspected the lost server within 80 ms, and the eighth after 319 ms.
  Their elections then took up to 760 ms.

**A wrong guess.** 6eafe31e installed 5,388 replicas for 2,000 lost ones, and the first explanation was that learners lost their log and were
copied again. With samples, the next run had 2,014 installations when its repair ended, and no cancelled replacement. The later ones were moves, while
servers were low on space. The earlier run has no samples, but its disks were low too.

## Leaderships that stay on `low` servers

Now only a `full` disk moves leaderships. One full-size run, on a further set of machines with older processors, read every row back.

| | c8848825 | With this rule |
|---|---|---|
| Transfers that the master requested from 400 to 460 s | 14,700 | 670 |
| Slowest probe before the fault, at the failover and in the repair, s | 4.1, 1.7 and 3.7 | 4.2, 0.86 and 1.9 |
| Repair, s | 60 | 75 |
| Least free space of a server, GiB | 1.6 | 0.75 |

So that rule causes the wave of transfers, but not the slow end of the repair. With low space, servers rewrote 2 to 3 GB of files each, beside the copies.

**Review before the merge.** A `low` server that becomes `full` does not depend on the master: its leaders hand over by themselves, no leader transfers to it, and
the master now also notices a change between `low` and `full`. Two uses of the old rule had remained. The balancer's tolerance divided by the servers that accept replicas,
so it grew with each `low` one, and a tablet behind a cut link could not move its leadership to a `low` server. The cost is that a `low` server still retains log for its learners,
which may explain the smaller free space.

This run also sampled the scheduler's statistics of two servers' event loops. From the first minute on, each ran for 67 to 83% of the time, and waited
for a core for another 13 to 22%. **The loop is saturated at 133,000 replicated rows/s per server**, which explains stalls without any fault better than the disk does.

## The release beside its predecessor

**Question.** Every comparison above is between single runs on different machines. Is release 0.5.0 better than 0.4.0 in this shape at all? One
machine cannot say, since its servers share a disk. Two sets of 13 machines run the two releases at once, and then exchange them.

**Answer: probably, but these machines were too contended to say by how much.** The client of 0.5.0 (ba88b639) drove both releases.

| | First run: 0.4.0 | 0.5.0 | Second run: 0.4.0 | 0.5.0 |
|---|---|---|---|---|
| Set of machines | B | A | A | B |
| Share of the run that sampled servers waited for their host | Not sampled | Not sampled | 26 and 58% | 6 and 12% |
| Failed requests | 1,201 | 0 | 7,572 | 0 |
| Slowest probe before the fault, at the failover and in the repair, s | All timed out at 60 | 12, 3.7 and 15 | All timed out at 60 | 14, 1.7 and 16 |
| Write p50 / p99 before the fault, ms | 1,294 / 33,292 | 795 / 5,505 | 5,374 / timed out | 401 / 8,651 |
| Repair, s | 86 | 83 | Unfinished after 90 | Unfinished after 90 |

Every row was read back, and no answer was wrong. The second run of 0.5.0 still failed, with two tablets unhealthy at its end.
The second pair favours 0.5.0, whose hosts were less contended. A third pair was planned, and left out because it could not have removed that noise.

**A wrong guess** was that running both at once controls for the hosts. Their contention differed by set and by run, and the 136 cores may have caused
some of it. Sample the steal time before such a comparison, and give back a contended set.

## Next

1. Move work off the event loop, whose [profile is flat](loop-cpu-per-row.md).
2. Let [faster receivers take more of a repair](repair-tail.md#next).
3. Bound the size of merges, and measure whether the segment count then levels off.

# Keeping leaderships where they are on noisy and saturated machines

**Problem.** At 300 servers under load, main made 227,000 elections in 28 s and then 500 a second with no fault
([scale-with-witnesses.md](scale-with-witnesses.md)). The logs of that run show three causes.

- All 300 servers were suspected at least once. Each link learned its timeout alone, and forgot it within 4 s.
- One stall of 100 ms demoted a server, however many others had just had the same one.
- A leader waited at most 10 ms for its third voter, although frames were paced at up to 20 ms. A voter then stayed
  overdue until it beat the witnesses, whose calls are not paced. That was 1,080 calls a second for each server.

## Changes

| Question | Before | Now |
|---|---|---|
| A peer's timeout | Its own recent delays | Also at least the second highest timeout among the peers, which decays in 20 s, and four times their median queueing delay. False suspicions of two peers double it. |
| Evidence for a demotion | 100 ms of slow time | Twice the second longest burst that ended by itself, from 100 to 800 ms |
| A slow round trip | Three times the median peak | Also above a floor that grows to 240 ms as the peers' median frame interval reaches its maximum |
| A busy leader master | Demoted once a minute | Its frames say that its loop is busy, and their delay does not count |
| The wait for the third voter | 2 to 10 ms | Five typical response times, from 5 to 200 ms. It keeps running while witnesses are asked, so an answer in time ends that. |

The second highest, because one bad server must not hide itself or slow down the detection of the next. The memory
grows with the square of the peer count, up to 16. With a long one, a table's creation would set the next outage of a
small cluster. That was by reasoning.

## What each gains

`StabilityTest.HeavyTailedStallsOfAllServersMoveFewLeaderships`: 24 simulated servers whose processes and links stall
for Pareto-distributed times. Counts in 15 s. Each row is one run, and at that time the stalls still differed between runs.

| Switched off | Elections | Suspicions | Demotions |
|---|---|---|---|
| Nothing | 627 | 93 | 2 |
| The shared timeout peak | 1,291 | 315 | 3 |
| The burst peak | 872 | 69 | 4 |
| A rule that a server which hears no peer suspects none | 575 | 70 | 2 |
| All of these, the queueing delay and the floor | 1,567 | 342 | 9 |

The rule of the fourth row was removed again. Real logs showed one server suspecting five at once, but pre-votes
already make that harmless.

**The simulator did not find the worst cause.** Its saturated processors demoted nobody, with or without these
changes. On 48 real one-core machines, the first version (with the two peaks, and without the floor) still demoted 6 or
7 servers in 30 s, with 11,000 to 14,000 elections. They were mostly the same few, slightly slower machines: near saturation, a small
difference in speed is a large one in queueing delay. Each demotion also made all of the server's peers call their
witnesses, which saturated the next machine.

The floor was first linear, at 12 frame intervals. Links with 2 ms of jitter are paced a little too, and a server that
stopped for 25 ms of every 30 was then never demoted. It is now quadratic.

## Partial partitions

Traces of `GrayFailureTest`, with six seeds, showed five faults of the takeover. Longest writes:

| Fault | Symptom | Change |
|---|---|---|
| A server that does not hear its peers sends frames on time, and got no verdict | 2 s | A frame that echoes none of ours counts as a slow round trip. |
| A candidate without witnesses retried its pre-vote, and each grant restarted the voter's timeout | 775 ms | A pre-vote postpones nothing after a vote. |
| Both followers campaigned 60 ms after the verdict, and split the vote | 350 ms | They alternate. |
| A delayed server had the only complete log, won, and was deposed before it had sent it, again and again | 2.3 s | A follower takes over only with an entry of the leader's term, and waits for the handover if it needs that leader's vote. |
| A degraded server handed over to one that was cut off | 830 ms | No transfer goes to a server with a verdict. |

Unreachability is now reported 20 ms and four response times after the suspicion, instead of through 100 ms of slow time.
That verdict ends with the silence, so it needs no more evidence on noisy machines.

The rule that no peer is slow once most were within 60 s now holds only for masters. On real machines it had kept a
stuttering tablet server in the lead for 5.6 s, after five real faults of others.

## On 300 machines, at `0a9024c`

One run on 300 two-core servers in 10 locations, with three four-core masters and 23 generator machines. Settings were
the defaults, apart from `--repair-delay 20s`. A table of 3,000 tablets with 8 kB rows was loaded first, so the median
server held 0.95 GB of files when the traffic began.

```
nyala bench run bench/workloads/customer/observed-loss.toml --masters $MASTERS --start-at $TIME \
  --shard-index $INDEX --shard-count 23 --set process_count=3 --set duration=115 --set recovery_timeout=40 \
  --set analysts.selectivity=0.01 --set probe.ddl_interval=0.2 --set cluster.repair_delay=20 --set "faults=$FAULTS"
```

It **passed**: 407,000 rows/s, no failed request, 36,841,711 rows read back, and equal checksums. One machine's tunnels
broke during the first load, so its server was killed before the traffic, and its loader failed. The IDs of all other
loaders' rows were present once.

| Time, s | Fault | Slowest probe write | Recovery |
|---|---|---|---|
| 14 | SIGSTOP, and power loss 15 s later | 0.18 s | Repair in 4.2 s after the delay |
| 19 | SIGSTOP for 15 s | 0.23 s | No copy |
| 34 | SIGKILL of the leader master, 17 ms into that repair | 0.16 s | The next one repaired after 0.29 s. |
| 58 | A server loses 25% of its packets | 0.43 s | Demoted |
| 62 | SIGSTOP of the rest of a location. One of its 29 servers was probed. | 0.26 s | 59,268 replicas in 9.4 s after the delay. DDL paused for 3.1 s. |

| | `bce96dd` | Now |
|---|---|---|
| Elections after the step from idle to full load | 227,206 in 28 s | 713 in 13 s; 4,095 in 28 s with the first two faults |
| Elections per second later, with no fault | 500 | 130 |
| Demotions | 139 in 110 s | 13 in 125 s, the faults' included |
| Write p50 / p99 / p99.9 with no fault, ms | 71 / 311 / 1,180 | 58 / 211 / 410 |
| Cores of a server; of its machine | 0.37; 1.3 | 0.31; 1.04 |
| Syncs and witness calls per second | 690; 1,080 | 790; 65 |
| Cores of an idle server, with its metrics read every 2 s | 0.009 | 0.014 |

**Still open.**
- One generator machine lost half of its CPU to its host from 20 to 32 s, and its batches took up to 8.8 s. No other
  machine's took over 0.9 s then.
- **The first load saturated all links, and caused about 950 demotions for relayed clients** and 95 for other reasons, in a
  minute. A server now ignores its clients' routes while most of its links queue for 30 ms. That was not run on real machines.
- `starved` ran at the same time, and passed. In 118 s with no fault it still had 11 demotions and 19,600 elections,
  where fd4dc8a had none in 16 s. [packets-per-row.md](packets-per-row.md) has its latency.

**Ten minutes on oversubscribed CPUs.** `dense/false-elections` at 8,000 rows/s, with all processes on four cores of a
machine whose load average was about 50, passed with 14 suspicions, 1,446 elections and no demotion. Write p99.9 was
53 ms. Ten minutes at the full load were not run.

## `dense` collapses on a slower machine

`ace1493` and fd4dc8a ran alternately on a 32-core virtual machine with its data on disk, at 400,000 rows/s and with
`--set duration=8`. Its host was contended: the virtual CPUs waited 316 to 1,090 s in each 300 s round of `ace1493`, and
408, 9 and 1 s in the shorter rounds of fd4dc8a. Two rounds reached their time limit, so some workloads ran only once.

| | fd4dc8a | `ace1493` |
|---|---|---|
| `small-writes` p50 / p99, ms | 1.7 / 5.5, 1.2 / 43.5, 1.4 / 3.4 | 2.7 / 8.1, 1.6 / 4.4, 1.8 / 3.6 |
| `freight` p50 / p99, ms | 51 / 180, 11 / 40, 10 / 34 | 130 / 373, 23 / 98, 55 / 162 |
| `freight`, rows per CPU-second | 53,400, 56,700, 61,200 | 44,200, 48,100, 41,600 |
| `silent-loss` outage, s | 1.21, 0.44, 0.43 | 19.9 (**failed**), 3.5, 0.42, 4.5, infinite (**failed**) |
| Its repair, s | 8.0, 3.3, 2.7 | 68, 22, 15, 24, 93 |
| `kill`; `pause` outage, s | | 0.29; 4.6, with a catch-up of 17.9 s |

In the two failed runs, requests timed out. The victim was still suspected after about 30 ms in most runs. The five
remaining servers then fell behind the load, and in the failed runs demoted each other 13 and 21 times.

One pair on a faster machine, with the data in memory, showed none of this: an outage of 0.058 s against 0.41 s, a repair of
2.6 s against 2.7 s, and 62,500 rows per CPU-second against 84,800. **The cause is not established.** A profile of `freight`
is flat, with 20% more samples on the loop than fd4dc8a. That run had twice the requests for gets, 2.6 times the
compaction bytes, and 4,000 witness calls a second.

A later comparison got an uncontended host, and all six runs passed. `ace1493` without scan preparation, disk pacing, the
steeper frame pacer and a fourth thread had outages of 0.066, 0.077 and 0.114 s, repairs of 3.2 to 4.2 s, and no demotion.
`a2b2edb`, from before the changes of this entry, had 0.79, 0.093 and 0.127 s. `ace1493` itself did not run there, so this
does not separate those four changes from the host.

### Four suspects, switched off

A temporary build could turn off scan preparation, disk pacing, the steeper frame pacer, and the fourth thread that
`nyala local` now gives each server. All runs are `dense/silent-loss`, with the data on a disk, and passed.

| Machine | Build | Outage, s | Repair, s | Write p50 in the repair, ms |
|---|---|---|---|---|
| 32 cores, about five of them busy | All four off | 0.135 | 3.6 | 18 |
| | Only the last two off | 0.135 | 3.7 | 21 |
| | None off | 0.113, 0.152 | 3.2, 3.7 | 27, 39 |
| The same, idle; alternately | `ace1493` | 0.217, 0.145, 0.081 | 4.2, 4.7, 3.7 | 25, 23, 26 |
| | `fd4dc8a` | 0.430, 0.422, 0.422 | 2.7, 3.2, 3.2 | 9.6, 7.6, 13 |
| Another, on a quiet host; alternately | All four off | 0.066, 0.077, 0.114 | 3.2, 3.2, 4.2 | |
| | `a2b2edb` | 0.786, 0.093, 0.127 | 4.3, 2.8, 1.7 | |

None reproduced the collapse, and so few runs separate no suspect from the noise, so nothing was reverted. After the
repair, p50 stays about twice that of `fd4dc8a`, also with all four off. Untried: pinning the cluster to fewer cores
to reproduce the collapse. Compactions write two to three times the bytes of earlier builds.

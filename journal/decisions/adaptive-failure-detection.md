# Early suspicion, by a few monitors

**Problem.** A silent loss cost 0.43 s, of which 0.40 s was a fixed timeout. Smaller constants were no
answer: 20 ms heartbeats with an 80 ms timeout gave outages of 0.12 to 3.4 s, at five times the packets. A
false suspicion was also expensive. It dropped the peer's messages, made leaders step down, and ended with a
probe of every shared group and reads from the log. This entry supersedes the timeouts and port probes of
failure-detection.md, idle-heartbeats.md, and socket-closure-at-death.md.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| What a suspicion does | One level, or two | Two. *Suspect* only starts pre-votes; *down*, 300 ms later, does the rest. A suspected follower then costs nothing, and a suspected leader one election. |
| Who knows the heartbeat rate | Both ends compute it, or each frame promises the next | The promise. Monitors can change at any time with no agreement, and any frame replaces a heartbeat. |
| The statistic | Mean and deviation, as in TCP or the phi detector; or the recent peak | The peak. Of 100 samples a second nearly all are zero, so a deviation forgets a stall within a fraction of a second. By reasoning; the other was not built. |
| How long a peak counts | 60 s, as before; or 2 to 4 s | Short, and four times longer at each relapse. With 60 s, one table creation would set the next minute's outage. |
| Few samples on slow links | Probe more; or let the server announce its own loop's delays | The announcement. It costs no packet, and all peers learn at once. |
| Trust in a report | Believe one; or verify | One report shortens a probe to a third of the timeout, and two suffice. One monitor behind a bad link deposes nobody. |
| Reaching peers that no monitor knows | Flooding; or the election messages | The latter. Flooding costs 32 x 32 packets for each false suspicion. Followers with no path to a monitor wait for a client's request or their own 200 ms heartbeat. |
| Idle servers | Frequent heartbeats always, or only with traffic | Only with traffic: three monitors at 150/s would triple an idle server's packets. A client's overdue request starts a probe instead. |

## What each change gained

`dense/silent-loss` on a shared 32-core machine with a load average of 10 to 45, single runs. The figure is
the victim's silence at the first suspicion, from the logs.

| Step | Rows/s | Detection |
|---|---|---|
| Before | any | 400 ms |
| Monitors, with a least timeout of 30 ms | 100,000 | 45 ms |
| The same | 400,000 | 127, 79 (after SIGKILL), 72 ms |
| Heartbeats from within long loop iterations, and a least timeout of 20 ms (worth 15 ms of this) | 400,000 | 29, 29 ms |

**Wrong guess.** I took the raised timeouts of the third row for the shared machine's noise. A log of
iterations over 15 ms showed 202 in one run, of up to 73 ms, nearly all of it the loop's own CPU time with
hardly any involuntary switch. They were large batches of small tasks. The detector was right, but measured
the wrong thing: a loop that makes progress is not silent. `Executor::ReportProgress()` now lets overdue
heartbeats out between tasks, frames and groups of 16 replicas. The receiver likewise counts a delay only up
to its own last poll, so its own long iterations raise no timeout. A heartbeat thread would do the same, but
needs its own connections and would hide a hung loop.

**Idle cost.** 33 servers with 2,000 replicas and 32 peers each, both versions side by side, each in its own
network namespace. Packets include TCP acknowledgements and the masters' traffic.

| | Packets/s per server | Percent of a core |
|---|---|---|
| Before | 312, 312 | 0.87, 0.85 |
| Slow heartbeats | 112 | 0.55 |
| Also aligned to whole multiples of their interval | 107 | 0.51 |

## The steps of a failover

From the suspicion to the first acknowledged write, with three voters. *Witnessed* adds a round trip and a sync.

| Step | Before | Now | Why it stays |
|---|---|---|---|
| Prompt, if the voter suspects last | 0.5 round trips | 0.5 | |
| Pre-vote | 1 | 0; 1 if the candidate suspects last, which then needs no prompt | It makes one server's false suspicion free. The prompt now carries the log position and counts as the grant. |
| The candidate's sync | 1 sync | 1 sync | Its request names unsynced entries. After a crash it could campaign in the same term with a shorter log, and count a vote that was given to the longer one. |
| Vote | 1 round trip, 1 sync | The same, witnessed | Safety |
| The term's first entry | 1 round trip, 1 sync | The same, witnessed | The leader evaluates writes against applied state. Votes with equal logs would prove the old entries committed, but fences and membership changes would then need a second kind of readiness. Not built. |
| The write | 1 round trip, 1 sync | The same, witnessed | Safety |

Each server logs the time from its suspicion until the last affected tablet has a leader. Before witnessing,
667 elections took 5 to 11 ms at 400,000 rows/s, and 18 to 34 ms while the machine was saturated. So on one
machine loop iterations are the cost, and not round trips.

**The slow runs** were a livelock of pre-votes. When a step takes longer than the 40 ms between ranks, both
followers become pre-candidates. From the second attempt on, each granted the other's request and withdrew,
and the tablet waited for a doubled election timeout. Now the higher rank grants without withdrawing. In the
simulator with round trips of 30 to 60 ms, 30 seeds took 284 to 804 ms (median 320) until all tablets had
leaders, and 262 to 370 ms (median 289) with this and the prompt as a grant.

## The whole outage

`dense/silent-loss` and `dense/kill` at 400,000 rows/s on a quiet 32-core machine, with default settings,
witnessing, hedged requests and demotion. The figure is `longest_write_outage_seconds`, which includes the
repair 5 s later. In parentheses is the longest write at the fault itself, where that is shorter.

| Version | Silent loss, seconds | SIGKILL, seconds |
|---|---|---|
| fd4dc8a, alternately with the next row | 0.422, 0.418, 0.414 | Not run |
| First version of demotion | 0.262 (0.090), 0.168 (0.092), 0.256 (0.081) | 0.088, 0.113, 0.099 |
| Demotion ignores the silent peer's stale delays, and weighs mild delays less | 0.688 (0.094), 0.101, 0.104 (0.055), 0.093, 0.111 | 0.070, 0.077, 0.056 |

The five peers suspected the victim after 27 to 34 ms in every run. All tablets had leaders after 44 to 55 ms
in 12 of the 14 runs, and after 89 and 109 ms in the others. The remaining 10 to 55 ms were not traced. They
include the clients' resends, and the backlog on five loops that were already busy.

The long outages all came in the repair. In the second row, a server that the repair kept busy was demoted,
which cost about 1,000 elections. The run with 0.688 s had 15 false suspicions and two demotions from the
start of its repair on. It was the first run on a fresh virtual machine. What stalled the servers is not known.

**The `nyala-memory` child is gone.** A killed server's sockets again close only after its memory is freed,
but its silence is noticed long before that.

**The port prober is gone.** Clients reach a server with a blocked port through its peers, and demotion moves
its leaderships.

**Masters** use the same detector with a least timeout of 150 ms. After a pause of the leader master, DDL
resumed in 0.30 s, against 0.99 s before (single runs at 10,000 rows/s on a saturated machine).

**Oversubscription.** With all nine servers and the generator on two cores of a machine whose load average
was about 100, at 10,000 rows/s, a 25 s run had one false failover: 664 elections, over in 54 ms, and as many
transfers back. A 60 s run had none after its warm-up, but 2,068 transfers, against 723 with a 1 s timeout and
none before. Its write p99.9 was 385 ms, against 401 ms with the 1 s timeout and 203 ms before witnessing.
A 300 s run at 5,000 rows/s had 6 suspicions, no failover and 424 transfers. The transfers probably undo
leader changes in the preload; that was not confirmed.

**Peak load without faults.** `dense/false-elections` for 45 s on a quiet 32-core machine, alternately. No run
had a suspicion, an election or a demotion. The full 10 minutes, and real machines, were not measured.

| Least timeout | Write p99.9, ms |
|---|---|
| 1 s | 186, 373, 143 |
| 20 ms | 508 (its virtual CPUs waited 138 s for the host, against 2 to 8 s in the others), 174, 238 |

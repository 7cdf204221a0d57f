# The CPU of an idle server with 32 peers

**Problem.** An idle server of `customer` used 1.15% of a core, against a target of 1%. With 5 peers it
uses 0.33%, so the cost is per peer: 320 heartbeats sent and 320 received per second.

**Profile** (`perf`, 30 of 300 idle servers on 18 cores, 1.19% each). Shares overlap, since a loopback
send runs the receiver's TCP code.

| Part | Share |
|---|---|
| `sendmsg` | 34% |
| `epoll_wait`, with the wake-up; 100 calls/s | 17% |
| `recv`, of which 9 points send a bare TCP acknowledgement | 15% |
| Re-arming the socket in Asio (`epoll_ctl`) | 3.5% |
| The gauges' visit of 2,000 tablets each second | 2.6% |

| Option | Verdict |
|---|---|
| Removing the last two rows | Not built: 6%, less than the difference between two hosts. |
| A 200 ms interval for all | Not built. It delays every failover by up to 100 ms, or takes that from the margin against false suspicions. |
| Every second heartbeat on an idle link, announced in the frame before | Chosen |

A link is idle after 1 s without a Raft message in either direction and without a change of the
sender's log position. The second condition keeps what peers witness as fresh as before. The receiver
adds one interval to its timeout, so a pause of 300 ms is still tolerated. The cost is that the loss of a
wholly idle server is detected after 300 to 500 ms instead of 300 to 400 ms. Under load nothing changes.
The omitted heartbeats are the odd multiples of the interval by the wall clock, so the rest still share
wake-ups.

**Measured** with two clusters of 150 servers with 2,000 replicas each, side by side on 18 cores of a busy
machine. Each figure is the percent of a core per server, in one of three consecutive periods.

| Idle after | Before | After |
|---|---|---|
| 5 s | 1.30, 1.35, 1.29 | 0.80, 1.04, 1.05 |
| 5 s, again | 1.48, 1.48, 1.45 | 0.88, 0.98, 1.11 |
| 1 s, in later and longer periods | 1.24, 1.22, 1.28 | 0.85, 0.83, 0.87 |

**Wrong guesses.** The rise within the first two rows was taken for noise, and then for rebalancing. It is
the followers' leader checks, which each end of a link sends about every 30 s: with a delay of 5 s, links
were active for a third of the time. Half the messages also do not halve the CPU, because the loop still
wakes on every tick, with cold caches. A first comparison of consecutive runs showed no gain at all (1.19%
and 1.14%); the host had become 1.6 times slower between them, by the idle master's CPU.

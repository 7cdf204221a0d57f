# Elections for idle tablets wait

**Problem.** One 26 ms stall of a server with 667 leaderships caused 1,354 elections, although only about 95 of those tablets had traffic.

**Decision.** A follower with no request in 250 ms keeps a suspect leader for 40 ms more. A request, a prompt or a pre-vote ends that wait.
Only the start of an election changes. No rule of votes or quorums does, so the Spin model, in which every step is optional, is unchanged.

| Stall in `proxy`, single runs | Elections, with the transfers back |
|---|---|
| 26 ms | 0. [Write rounds](write-rounds.md) lengthen the heartbeat interval from 10 to 19 ms, but a run without them had none either. |
| 50 ms | 207 |
| 75 ms | 1,354 |

**A longer wait was rejected.** After about 40 ms of suspicion the peers judge the server degraded, and it hands over all of its leaderships when
it resumes. Leaving idle leaderships where they land after a full failover was not built: the master balances by counts, and knows no traffic.

**The balancer had to change too.** It returned random tablets, which are mostly idle. In `ShortStallTest`, the stalled server kept 1 of its 24 hot rows.
It now visits the tablets that have failed over first.

## What the slowest tablet waits for

`dense/silent-loss` before these changes, on a shared 32-core machine: 0.056, 0.054, 0.068 and 0.060 s. Detection took 23 to 29 ms, the elections
4 to 14 ms, and the first write the rest. On 8 cores the failover took 0.059 s, but the outage was 0.25 s, during the repair. So the long outages are
probably a lack of CPU for copies and flushes; they are not in the failover.

One step is avoidable. A client with a large request hedged one tablet, and the others only after that tablet's election and commit. With 39ad65af,
the follower sent a response without results as soon as it suspected the leader. **4e19dd06 reverted that,** so the left column is current. A write of 30,000 rows to idle tablets, in the simulator:

| | Without the early response | With it |
|---|---|---|
| All elections at once | 45 ms | 40 ms |
| Postponed elections | 56 ms | 46 ms |

A 45 ms stall there costs 42 elections instead of 497, and a write of 500 rows takes 41 ms either way.

[noisy-machines.md](noisy-machines.md) later made the wait follow the leader's timeout, and removed the demotion that had prevented a longer one.

# One sync per round on real machines

**Problem.** On 40 two-core virtual machines with the customer's load, a server of 72bf648e had 40 [write rounds](write-rounds.md) a second, and still made 659 syncs
and 980 witness calls, as without rounds. Servers that were hardly anybody's witness made 435 to 480 syncs. On one machine the same build makes 100.

**Cause.** Rounds assumed wall clocks and network delays within 1.5 ms. Those machines have round trips of 3 to 10 ms. Their logs date the same
refused connections from 39 ms before to 17 ms after the median server, which suggests clocks that differ by a whole round; the clocks
were not read directly. Each peer's entries then arrive alone and get their own sync. Each witness call forced one too.

**Method.** A simulated `proxy`: 18 servers, 1,140 tablets, and 160 batches a second of up to 300 rows from 64 clients. *Distant* has one-way delays
of 0.7 to 2.5 ms, and *skewed* has clocks within 20 ms either way. With a degraded server and 200 urgent writes a second too, the old build makes 744 syncs and
1,060 calls, so this reproduces the real run. **The new build has not run on real machines.**

| Syncs per server and second; batch p50 in ms. One seed. | Before | After |
|---|---|---|
| One machine | 47; 19.9 | 43; 20.0 |
| With 200 urgent writes a second, whose p50 stays 3.1 ms | 83; 20.0 | 72; 20.3 |
| Distant | 90; 26.1 | 50; 26.5 |
| Distant and skewed | 457; 34.7 | 49; 27.4 |
| The same with the new wait, but by the wall clock | | 224; 35.9 |
| Distant, skewed, degraded and urgent | 744; 40.0 | 147; 33.6 |

## Options

| Option | Verdict |
|---|---|
| **The masters' estimate of the time,** which every heartbeat's response has | Chosen: one reference for all, and no new message. Without masters, the phase drifts with the monotonic clocks. |
| The median of the peers' wall clocks | Not built. Among 300 servers, each has other peers and so another median. |
| **The first record waits for half of the typical response time** | Chosen. Three quarters gave 45 instead of 50 syncs on distant machines, for 2 ms of latency. |
| At least 3 or 5 ms between deferrable syncs | Dropped: no gain beyond the noise. |
| The same for all syncs of a loaded server | Not built: a client that waits for each write would lose three quarters of its throughput. Frames say whether they are deferrable instead. |
| **Liveness ticks 1.5 ms after the round's start** | Chosen. Three heartbeats had left just before the entries to the same peers. Frames fell from 1,463 to 1,379 a second. |
| **The round's timer always runs,** and the steps count from its due time | Chosen, so that a paused server does not wait for another round. Each gains about 1 ms of a noisy batch's 53, which is near the noise. |

## CPU time on one machine

**The target of 50 us per row is missed, and these changes do not move it there.** On six shared cores the same binary took 77 to 102 us. Per second, a server has
1,360 rows, 305 requests, 1,550 frames and 900 wake-ups. Shares of the profile of 72bf648e:

| Cost | Share | Floor |
|---|---|---|
| Sending frames | 18% | Two for each peer and round: 1,360 a second |
| Reading sockets, and the bookkeeping of each frame | 15% | The same frames, and one read per request |
| Proposing, appending, acknowledging and applying | 19% | Three replicas for each row |
| The log thread | 13% | 40 syncs a second, of 100 |
| Waiting and waking | 9% | |
| Responses | 7% | One per request |
| The bounds checksum of each tablet in each request | Below 0.3% | Now computed once |

Only fewer peers or longer rounds lower the frames. Rounds of 15 ms took a batch's p50 from 25 to 19 ms, and a row from 99 to 116 us (single runs). So a p50 of 14 ms and
50 us exclude each other with 17 peers. One frame per peer that carries both entries and the previous acknowledgements has, by count, the same latency at the same
frame rate. Larger first reads would save 15% of the `recv` calls, and were not built.

**A trap:** `perf record -p` raised the CPU per row by a fifth, and put 12% in `finish_task_switch`. Profile the cores with `-C` instead.

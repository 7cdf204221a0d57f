# The client delays and rejects whole writes

[overload-latency.md](overload-latency.md) has replaced the rules of the window and of the rounds.

**Problem.** With blocking calls in an open loop, `bench/storage/overload.py` gave 5 to 22% of the capacity at 1.5 times
that load, and nothing at 3 times. Each tablet's FIFO queue grew to a timeout's length, and a timed-out write that was
partly sent stayed in front of newer ones. Only `Writer` had a window ([overload.md](overload.md)).

**Choice.** `WriteThrottle` keeps the excess unrouted, and rejects it whole. `WithdrawnRows` takes timed-out rows out of
a tablet's queue, and returns them by key: before a later row of that key, on a retry, or as 1/32 of each batch. After a
deferral, a tablet's batches shrink to what it applied, so that it does not look up the same keys in each round.

| Rejected by reasoning | Why |
|---|---|
| Only withdraw rows at the timeout | The front of a FIFO queue is then always about to expire, and a write needs all of its tablets. |
| Cancel timed-out rows | A retry would apply them after later writes of their keys. |
| Last in, first out | Breaks the order of asynchronous writes. |
| Refuse on arrival, by a predicted delay | Two stalls in a row would fail writes that succeed without it. |

## The window

Simulated, with one client. The first two rows had a disk of 10 s/MiB, whose fixed latency is over 0.5 s, and the
third one of 2 s/MiB, so only the first two compare with each other.

| Rule | Closed loop, writes/s | Goodput at 3 times that |
|---|---|---|
| Last batch's bytes, scaled to the minimum latency plus 250 ms | 19 | 3: the noisiest of 12 tablets set the rate |
| Peak throughput times (200 ms + 3 minimum latencies), after probes with single writes | 19 | 17, but 10 at 1.5 times |
| A quarter of the timeout, and the short latency only after a rejection | 205 | 433 |

**Wrong guesses.**
- Capacity is not a constant. A real cluster with 119,000 updates/s from 32 threads applied 317,000 in larger batches.
  A short window from the first congestion on would therefore cause the overload that it guards against.
- Probes measure the queues of other clients. With eight clients, writes still failed 2 s after the load fell. The
  minimum latency is now the lowest that the client has seen for the table.
- Reporting rejections late does not end them in a closed loop: 1,151 writes failed long after the overload. A closed loop
  looks like an open one below twice the capacity, so the rejections pause after eight timeouts.

**Measured** once, before the last changes of the window, with `overload.py --cores 4 --row-count 4000000 --period 2.5
--timeout 5 --factor 5`: 119% of 80,000 updates/s, one lookup per applied row, and a recovery of 0.3 s.

## Five failing tests measured the log's prewrites

Writes took over 1 s after the recovery, and the suspect was the lack of a queueing limit in the servers. A control run
with a third of the capacity and *no* overload had 25 such writes of 2,654, and 156 with a server lost. On the tests' disk of
0.5 MiB/s, the zeros that extend a log file stop it for up to 0.3 s and take half of its bandwidth. Without them the
tablets reach their first flush sooner, after which that disk serves almost nothing. The sixth test ended in such a flush.

The fixture now turns off both and postpones the repair, and all limits are those of the first version again: 20 s of overload, and every
combination of clients and faults. The closed loop must stop failing after 2 s instead of 45. Four cases also keep the default
options and check everything but the latency, which passes or fails there by chance. Their goodput is 86 to 146%.

## Telling a closed loop from an open one

A closed loop of 820 callers was rejected for 40 s after an overload, at 250 of 563 writes/s. Holding rejections back does not
separate the two, since both then have a steady number of pending writes. Reporting them *at once* does: the callers
of a closed loop return within moments, and their number stays constant, whereas that of an open loop rises.
`OverloadDetector` rejects again only when that number changes. A fall counts too, since it means that the backlog is stale.

| Rejected by reasoning | Why |
|---|---|
| Serve both ends of the queue | A new write cannot overtake an old one with the same key, and hot keys are common. |
| Stop rejecting when the backlog fits the timeout | An open loop at 1.5 times the capacity then keeps a queue of 3 s. |

With a tolerance of one write, 32 clients with two or three pending writes each kept rejecting after the overload. Short queues
were also rejected for 2 s after it, as the last large batches ended, so a round of rejections now needs a delay of 0.4 s.

## Hundreds of clients

A window is at least one write. With 512 clients, those took longer than the timeout, and goodput was zero.

| Pause between a client's writes | 512 clients, percent of the capacity | Other effects |
|---|---|---|
| None | 0 from the first timeout on | |
| Steers the latency to 0.5 s, no jitter | Clients wrote in step, and servers idled | |
| The same with jitter | 89 | A closed loop on 128 clients failed writes that succeed without it |
| Only above half of the timeout, with jitter | 81 to 93 | 384 clients reached 57%, since writes were sent with too little time left |
| **Above three eighths, never behind a batch, and a wait of at most a quarter** | 100 | 94 to 107% with 256 to 384 clients, and 89% with 768 |

The server only says that many writers compete, which tells a queue from a slow link.

| Server-side designs, rejected by reasoning | Why |
|---|---|
| Refuse by queueing delay (CoDel), or serve the newest first | Each server refuses other writes, and a write needs all: a third on each of five servers leaves 0.4% whole. |
| Refuse by a priority that all servers share (DAGOR) | Servers with spare capacity still apply their parts, so the outcomes are unknown. |
| Clients ask for permission first | The likely next step. One tablet without a quorum would hold the server's estimate high, so it must be by tablet. |

**Measured** once each, with `overload.py --row-count 1500000 --period 2.5 --timeout 5 --factor 3 --kill --memory-cap-mib 0`
on a busy machine, with one lookup per applied row:

| `--clients` | Goodput, percent of the closed loop's | Recovery, s |
|---|---|---|
| 1 | 104 | 0.9 |
| 128 | 136 | 4.8 |
| 32, with the final rules | 56 | 6.1 |

The last run began in a quiet moment, with a closed loop of 264,000 rows/s against about 100,000 in the others. 96% of its applied rows
counted as goodput, and busy servers applied at most 183,000 rows/s after it, so the capacity itself had probably fallen. It was not repeated.

**Not solved.** Many clients keep over a third of a timeout of rows in the servers, so they recover in up to a timeout.
An overload that ends before the first rejection leaves up to a timeout of writes, which drain in order.

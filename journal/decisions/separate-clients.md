# Gets and single-row writes of separate clients

**Problem.** With 32 clients of one thread each, a server CPU-second served 10,900 gets or 8,800 writes. The targets are twice that.

**Method.** `client_benchmark --benchmark_filter=SeparateClients`, with three tablet servers and the clients on five cores, and all rows
in memtables. Host A was busy with other work. Host B was quiet, but its wake-ups cost several times as much. Times on both
varied by a third between runs, so the counts decided.

## Gets

A client that [confirms its own get](point-reads.md) sends three requests, which share nothing.

| Confirmation | Messages per get | Gets per CPU-second on A | On B |
|---|---|---|---|
| By the client | 3 requests | 34,600; 37,600 | 14,600; 14,700; 13,100 |
| **By the leader** | 1 request, 0.74 frames | 54,800; 57,500 | 14,100; 18,500; 15,500 |
| The same with one round in flight for each peer, and no polling | 1 request, 0.48 frames | 55,700; 63,000 | |
| The same with 200 us between wake-ups | | 53,900, in a series where the leader alone gave 45,000 | |

The leader needs a second round trip, and among 300 servers its gets share no frames. So `ConfirmationAdvisor` asks for it only on a
busy loop with many callers and few peers. The last two rows add latency for a gain within the noise, and were dropped.
On B, rows in cached segments gave 9,100 to 11,000, since each passes through a reader thread.

## Writes

Syncs already formed groups, but each write left for the followers by itself.

| Option | Frames per write | Syncs | Writes per CPU-second on A | On B |
|---|---|---|---|---|
| Before | 1.57; 1.26 | 0.61; 0.45 | 11,600; 12,600 | 8,500; 7,200; 5,500 |
| **One small frame of entries for a peer during a sync** | 0.91; 0.95 | 0.45; 0.41 | 13,900; 9,600 | 5,000; 6,900; 8,100 |
| Also rounds of at least 1 ms | | | | 5,800; 6,800; 7,500 |
| Also 250 us between wake-ups | | | | 5,600; 8,300; 7,800 |
| Instead, 2 ms between syncs | 1.26 | 0.18 | 7,900 | |

The chosen rule saves a third of the frames, and a lone write never meets it. **Its gain in CPU time is within the noise, and the target is missed.**
Delays do not help a closed loop of 32: they lower its throughput as fast as its cost, and start calls to witnesses. With 256 clients,
groups form by themselves, and A gave 24,000. A write's remaining cost is 46% system calls, of which 16% are the log's, and no function exceeds 2%.

## 10,000 connections

With 2,000 gets and 1,000 writes a second on three servers, 32 clients cost 0.49 cores and 10,000 cost 0.69, in one run each.
The profile has no function that visits all connections. The likely causes, which were not separated, are cold connection state, and gets that
the leader confirms because their client has not heard from all voters.

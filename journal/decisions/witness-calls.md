# Fewer witness calls under load

**Problem.** On noisy machines a server made 440 to 490 witness calls a second, and on real ones 980, against 10 for the periodic publication. Each
call woke two servers and forced a sync.

**Causes.**

1. **Degraded peers.** On the real machines, 2 to 6 of 40 were degraded, and there were only 0.5 expired waits a second. A leader never waits for a degraded voter.
2. **Each sync was published to all five witnesses** while any message waited, also a sync that none of them needed. There were up to 16 syncs per round; see [round-alignment.md](round-alignment.md).
3. **One pause caused several rounds of calls.** The wait for the third voter was shorter than common pauses, and a server stayed overdue for two more timeouts.

The rule and its quorums are unchanged. The Spin model already lets a server call any witness at any time.

**Measured** in the simulated `proxy` of round-alignment.md, where servers lose 2 to 60% of their time in pauses with a median of 4 ms. Means of four seeds. A degradation
doubles a run's figure, so differences below 20 are noise.

| | Calls per server and second | Syncs | Batch p50 / p99, ms |
|---|---|---|---|
| Before | 418 | 292 | 53 / 146 |
| **All changes** | 84 | 177 | 53 / 146 |
| Without: one timely answer ends the witnessing | 123 | 180 | 53 / 144 |
| Without: only the positions that a message needs | 118 | 172 | 53 / 139 |
| Without: a wait that is one round longer | 104 | 177 | 53 / 156 |
| Without: only the fastest quorum | 98 | 175 | 53 / 151 |

| One seed | Calls before | After | Batch p50 before; after, ms |
|---|---|---|---|
| A server is down | 181 | 114 | 21.4; 24.5 |
| A server is degraded | 201 | 123, or 188 with all five witnesses | 21.9; 24.7, or 23.2 |
| The same on distant, skewed machines, with urgent writes | 1,060 | 178 | 40.0; 33.6 |

**The price** is about 3 ms for deferred writes while a replica is down or degraded, and one round more for a write whose follower stalls without being suspected.

Those two tables are of a prototype that asked all five witnesses for urgent writes. With it, the calm run below made 115,000 calls.

**With real processes,** `proxy` ran for 70 s through a silent loss, on six saturated cores of a busy machine. Before is 72bf648e. After also has the changes to elections of
19406029, so latency and noisy runs do not show this change alone. **The target of a tenth of 600,000 to 900,000 calls is reached only in the calm run, and barely.**

| | Calls before | After | CPU, us per row | Batch p50 / p99, ms |
|---|---|---|---|---|
| Calm | 261,000; 271,000 | 91,000 | 116; 114 to 110 | 39 / 101; 35 / 104 to 32 / 84 |
| Noisy | 601,000; 699,000 | 202,000 | 130; 137 to 120 | 128 / 393; 83 / 256 to 70 / 197 |
| Calm for 16 s, three alternating pairs | 85,000; 94,000; 118,000 | 36,000; 44,000; 32,000 | 119; 120; 125 to 109; 121; 106 | p50 of 30; 35; 32 to 31; 36; 30 |

The outages were 0.54 and 0.44 s against 0.81 s in the long calm runs, and 0.65; 0.75; 0.71 against 0.50; 0.66; 0.57 s in the short ones. `dense` has too few peers for rounds.
In one pair each, the p50 of `small-writes` went from 2.1 to 1.9 ms, and that of `point-reads` from 0.36 to 0.42 ms. Per server CPU-second, `SeparateClients/32/` served
22,600; 24,200; 29,300 gets before and 24,900; 21,700; 23,400 after, and 8,300; 7,400; 8,400 writes against 7,200; 8,100; 8,000. The ranges overlap, so a small cost is neither shown nor excluded.

## What failed

- **The same economy without rounds.** At the onset of saturation, calls fell from 3,500 to 2,400, but the slowest server was falsely demoted in 8 of 104 seeds instead of 2.
  The likely reason is that the other servers were less loaded. Calling only a quorum while frames are paced did not help. A server without rounds therefore behaves as before, unless its peers have them.
- **No boot check for an acknowledgement that confirms no read.** It is safe by the model, but gained nothing (84 against 77 without it), since a request usually arrives with its entries.
- **One open call for each witness** gave 150 instead of 178 calls, for 2 ms more.

## What stands in the way

A degraded peer still costs three calls per round, or 120 a second. Waiting for it would put its delay back into every batch, which is what its demotion is to prevent.

Witnesses are unevenly chosen: on the real machines, one served 19 servers and seven served one. The busiest got 3,300 calls a second. That was not changed.

**The target of 30 / 90 ms for noisy batches is out of reach while the noisy servers lead.** A batch needs all 18 leaders. Sampling the pauses, the longest remaining one at
a random instant has a p50 of 13 ms and a p99 of 107 ms. A request must meet its leader twice, which gives 23 and 140 ms before any round, follower or sync.

# Light packet loss delays scans

After 08459aee, `GrayFailureTest.LightPacketLoss/2` failed: a new client's scan took 365 ms, against a limit of 300 ms. Release 0.4.0
has the same failure on seed 12. Of seeds 1 to 40, three failed with that commit, and none in a build from shortly before it. Whether
that is a regression or another random schedule is not known.

A trace of seed 2 shows three waits in sequence, of about 100 ms each: both planning rounds and the pages, while the lossy server loses
its leaderships. The fault had raised the hedge delay to 34 ms, so the hedges that followers held were first checked after 101 ms.

Each option ran on the even seeds from 2 to 60, which have the longer round trips. The times are each run's slowest request.

| Option | Mean, ms | Seeds over 300 ms | Seed 2, ms |
|---|---|---|---|
| No change | 229 | 4 | 365 |
| A takeover after one response time instead of two | 226 | 4 | 361 |
| A takeover interval of 5 instead of 15 ms | 228 | 4 | 359 |
| The first check of a held request after at most 50 ms | 217 | 1 | 350 |
| After 45 ms | 219 | 4 | 152 |
| **After 40 ms** | 212 | 1 | 150 |
| After 35 ms | 220 | 2 | 549 |
| After 25 ms | 243 | 7 | 250 |

**A wrong guess:** removing the bulk probes' 75 ms allowance for a reported server changed none of the failures.

40 ms was chosen because it has the lowest mean, and the unchanged test passes with it. The neighboring values show that its gain is
within the noise, and that seed 2 passes partly by chance. That left the known issue, and later changes of timing made seed 2 fail again.

## An earlier verdict

Each lost packet stalls one connection for a retransmission timeout, so the peers suspect the lossy server one by one. In a failing
trace two did, from 38 and 89 ms after the onset, for about 170 ms each. A tablet whose other follower still heard the leader elected
nobody, and the scans' fences waited for that leader. The verdict needed a third observer, and came at 289 ms.

Each option ran on the 24 even seeds from 2 to 48. A peer reports a server as unreachable after a suspicion of 20 ms and some response times.

| Observers for a verdict | Response times | Mean, ms | Maximum, ms | Seeds over 300 ms |
|---|---|---|---|---|
| Three (no change) | 4 | 243 | 471 | 3 |
| Three | 0 | 225 | 460 | 3 |
| Two that are cut off at once; any two keep the verdict | 4 | 203 | 442 | 2 |
| Any two | 4 | 203 | 442 | 2 |
| Any two | 2 | 184 | 261 | 0 |
| Any two | 0 | 180 | 239 | 0 |
| One that is cut off | 4 | 188 | 328 | 1 |

**Chosen: two that are cut off at once, after two response times.** "Any two" gained nothing over it, and lets noise demote more
servers in a large cluster. Without response times, the verdict would fall into the elections of an ordinary failover on distant
links. With one observer, one bad link would demote a server. Handovers of single tablets, and witness calls on another connection,
were not tried.

That combination was then compared with c8848825 on seeds that had no part in the choice. Mean / maximum in ms, and failed seeds:

| Case | Seeds | Before | After |
|---|---|---|---|
| `LightPacketLoss` | Even, 50 to 108 | 209 / 374, 5 of 30 | 174 / 251, none |
| `HeavyPacketLoss` | Even, 2 to 32 | 181 / 208, none | 172 / 200, none |
| `SilentLoss` | 3 to 14 | 72 / 100, none | 72 / 105, none |
| `ServerCutOffFromHalfOfItsPeers` | 3 to 14 | 106 / 175, none | 98 / 151, none |

**What is chance.** In the first table's build, seed 2 already passed without the change (251 ms), because unrelated commits had shifted
the schedule. So that pass proves nothing; the distribution is the evidence. No failure in 30 seeds still allows a rate of up to
about 10%, and consecutive stalls of a client's own connections are not addressed, so the known issue stays listed.

**The cost.** Two links to one server that stay cut now demote it, and drain it after 10 minutes, as they always did with fewer than
7 peers. None of this was measured on real machines.

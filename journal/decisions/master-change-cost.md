# A master's cost follows changes

## Problem

At 3,000 servers and 2,000,000 tablets, a server's change started a sweep over all tablets, and a
leader's change two passes. A snapshot was encoded on the loop. After a power loss, servers flapped
between live and silent for 47 s, because a report that timed out in the queue was followed by a full one.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Index from server to tablets | A vector with lazy removal | A B-tree, built first: 9 MiB more. Applying the placements took 3.1 to 4.3 s with it and 2.6 to 3.4 s without, which is within the noise. |
| Snapshot | Copy-on-write pages, encoded on a worker | An extent would also take the two copies of 32 MiB into the log off the loop, but a damaged one needs a new recovery path. Not built. |
| Reports | Idempotent parts under credit | Holding the response until credit is free would save up to one heartbeat interval, and needs a queue of calls. Not built. |
| Cap of 10,000 repairs | A window that grows with success and halves with lost commands | A window per target would not have limited `packed`, whose 140 repairs per target saturated the network. |
| Cap of 1,000 transfers | A window per target, from 16, doubling | |
| An idle master's CPU | The heartbeat interval grows with each thousand servers | Its price: a silent server gets new replicas for 6 s instead of 2 s. The gain is not measured. |

## Measurements

`master_benchmark 3000 2000000 250 32 12`, on 32 cores with a load average of 10 to 55. Before is one
run in wall time. After is the range of two runs, in thread CPU time. Each cell is the total, and then
the longest step.

| Job | Before | After |
|---|---|---|
| Begin the creation; publish it | 37 ms; 58 ms | 14 to 15 ms; 20 to 25 ms |
| Place and apply | 15.9 s, 49 ms | 7.7 to 9.6 s, 16 ms |
| Read all reports | 5.6 s, 7 ms, without parsing | 4.2 to 7.1 s, 13 ms, with parsing |
| Snapshot, on the loop | 247 ms | 16 to 19 ms |
| Restore a snapshot | 1.3 s | 1.7 s (one run) |
| Plan the repair of 12 servers | 0.38 s, 57 ms, for the first 10,000 | 0.5 to 0.6 s, 14 ms, for all 23,388 |
| Balance replicas onto a new server | Did not settle in 10,000 s of model time | 2,178 moves; 13 to 16 s, 12 ms, plus 162 s of ticks |
| Balance leaders after one election | Two passes; not reached | 4 to 6 ms |
| Drop | Not reached | 16 to 23 s, 23 ms |
| Heap of catalog and view | 338 MiB | 382 MiB |

The mean step takes 1 to 4 ms, and 8 to 12 ms in the drop. Beginning, publishing and the snapshot each
copy the table's 16 MiB list of tablet IDs. A page of locations (4 to 7 ms) is unchanged.

In the simulator, a restarted master with 280 servers, more than get credit at once, had all of them
live within 3 s. It read one full report of each, and the count of live servers never fell.

## Wrong guesses

- A `Placer` that is kept across steps had not placed the table after a minute. Its minimum count was
  outdated, so the lower bound never spared a visit to all servers.
- Surveying the servers did not make balancing fast by itself. After a repair, a few overloaded servers
  made all 3,000 possible targets, and a step examined five tablets: 536 moves in 9,000 steps. With the
  emptiest 32 and the peers as the only targets, 2,178 moves took 4,683 steps.
- The B-tree was blamed for a restore of 2.7 to 4.9 s, but it took 3.4 s without. The cause was a new
  check of all inventories, which is now lazy. The drop took 19 s with the tree, so it gained nothing either.

## Open

The new server of that run ends with 113 peers, against a bound of 32, because it takes replicas from
several overloaded groups of servers.

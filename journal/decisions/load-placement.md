# Load and bytes take precedence over counts, through one ledger

## Problem

The balancers evened out counts. With skewed keys, three of eight servers kept 230 MiB each and the others under 10. After a
scale-out, a new range's 12 leaders stayed on two servers. [automatic-splits.md](automatic-splits.md) defines load.

## A server's load

| Option | Result |
|---|---|
| What the server measures | It follows a move after 2 to 3 s, so each round would have to wait, or would move twice for one excess. |
| **The tablets' loads, attributed to their leaders and future members** | Chosen. A tablet's load does not change when it moves, so a round can follow each second. Leaders list their 32 busiest tablets. The sum of the others is spread over the leader's peers. |

Bytes are the servers' own sums, because the master would otherwise visit every tablet. So a round for bytes waits until no
move has run for 5 s.

## Living with the balancers of counts

| Option | Result |
|---|---|
| One weighted score of load, bytes and counts | Rejected. It replaces the incremental balancers, whose cost is bounded for 2 million tablets, and its weights would suit one workload. |
| Counts ignore busy tablets | Rejected. When all tablets are busy, a restarted server would get its leaderships back only up to the tolerance for load. |
| **A move for counts needs the ledger's permission** | Chosen. It may raise no server above 8% over the mean, unless the source is higher still. Moves for load start at 20%. |

In `LoadBalancerTest`, 48 equal tablets whose reports vary by 25% cause no change in 200 rounds.

The first version paused all balancing by load while any server was silent. A cluster of 3,000 would rarely have balanced, so now only
that server's peers wait.

## Ranges

Counts for each range in the catalog would cost memory for every range and server. Only the placement of an added range counts its
own leaders and replicas. Later, the range with the writes shows in the load.

## Copies of new children

A run of `bench/split_targets.py growth` moved 54 replicas of 24 children, and copied 7.4 GB for about 0.4 GB of segments on all servers: each
copy had its parent's whole extents, and the target stored them. At 4 GiB that would be 216 GiB, unknown to the space checks. A child whose segments have
over twice its own bytes of other rows now merges them at once, and balancing waits for that. Repairs and drains do not wait.

| `growth`, with 12 servers | Copied | All servers have replicas after |
|---|---|---|
| Before | 7.4 GB | 28 s |
| With those merges, and with fewer flushes before a split | 0.46 GB | 22 s |

A split flushed five times beforehand, although a saturated tablet's memtable never shrank. The first two rounds of splits then took 10 s.
It now stops once a flush gains less than a quarter, and all five rounds took 7 s.

## The targets

One run of `bench/split_targets.py --directory /dev/shm` on 32 cores that other work kept at a load average of 90 to 150. The figures are
indicative only.

| Scenario | Result | Target |
|---|---|---|
| `growth` | 3.15 million rows/s from 25 to 30 s, against 2.87 million for 24 buckets; 21 tablets | 0.8 |
| `hot-range` | The busiest server fell from 1.36 to 1.10 times the mean, with 20 changes and none afterwards | 1.3 |
| `scale-out` | 1.75 times the rate. The worst p99 of a second rose from 27 to 28 ms. | 1.8; twice |
| `loss` | 1,000 splits took 1.9 s, and the slowest write 156 ms | 300 ms |

In `scale-out`, the 12 servers reached the rate of the other 12-server runs. Whether the generators or the other work set that limit was not determined.

# Placement with bounded peer sets

**Problem.** With random placement, each of 300 servers shares tablets with all 299 others. Every
server then exchanges heartbeats with every other, and every double failure costs some tablet its
majority. Bounding the peers fixes both, but leaves fewer servers to repair from.

**Options.**

| Option | Verdict |
|---|---|
| Fixed cells of 33 servers | Not built. Moving load between cells needs three moves per tablet, and cells must be split and merged as servers come and go. |
| A window of 17 on a ring of servers | Not built. Stateless, but windows have uneven numbers of servers per location, and load reaches distant new servers only by diffusion. |
| Greedy, with a cost for each peer beyond the bound | Chosen. The peer graph is derived from the configurations, so there is nothing to store or repair. |
| The same without the bound (`max_peer_count = 0`) | Kept as a switch. It is random placement with even counts. |

**Measured** with `master_benchmark SERVERS TABLETS LOCATIONS MAX_PEERS`, which runs the real
planners against tablet servers that obey at once. These counts are deterministic.

| Servers, locations | Bound | Replicas | Peers | Pairs that share a tablet | One server's repair: sources, targets, most to one target | Leaders after it |
|---|---|---|---|---|---|---|
| 300, none | 32 | 1,999-2,001 | 31-33 | 10.8% | 33, 157, 32 | 666-704 |
| 300, none | none | 2,000 | 299 | 100% | 299, 299, 7 | 666-678 |
| 300, 3 | 32 | 1,999-2,001 | 30-33 | 10.8% | 32, 81, 32 | 666-707 |
| 300, 3 | none | 2,000 | 200 | 66.9% | 200, 99, 21 | 666-675 |
| 3,000, 3 | 32 | 1,999-2,005 | 31-33 | 1.1% | 32, 72, 32 | 666-705 |

The bound costs no balance. By arithmetic, not by measurement, 32 sources at 200 MiB/s copy 400 GB in
60 s, which leaves slack within the two minutes that repair may take.

Placing and applying 200,000 tablets on 300 servers took 0.72 s on a quiet machine (longest step
26 ms), and 1.2 s in each of three runs on an overloaded one, against 1.6 to 1.7 s without the bound.
Each choice then scanned all servers, so 2,000,000 tablets on 3,000 servers took 117 s. That seemed not
worth more code, until a real run of that size; master-loop-cost.md has the change.

**Leaders first.** The first member of a tablet is chosen by leader count, and the others by replica
count, so a new table starts with 666 or 667 leaders per server and causes no transfer.

**Repair ranks targets by queued copies, not by replicas.** Ranking by replicas would send all 2,000
copies to the empty server that replaced the dead one, through one link. Rebalancing fills it later.

**Rebalancing** takes only moves that lower a sum of squares, so it cannot oscillate. It visits
tablets with a golden-ratio stride; in ID order it would fill a new server with old, cold ranges only.
One new server among 300 takes 1,870 moves, all of them to that server.

**A wrong guess.** A new server needs some peers beyond its neighbors' bound. The first rule allowed
such a move whenever one batch of sampled tablets had no other. That held at 300 servers (34 peers at
most), but at 3,000 a batch rarely contains a suitable tablet, and the new server ended with 177
peers. Now a server that is at the bound takes more only after a whole round without a move. In the
scaled-down regression test (bound 8), the maximum fell from 45 to 17. The 3,000-server run
with the new rule had not settled when it was stopped after 15 minutes: a round takes 4,800 steps there.

**The bound doubles the leadership transfers after a server joins.** `master_benchmark 300 200000 3 N`
at `15d9c24` adds one server after a repair. The new server needs about 650 leaderships. With the
bound it can take them only from its 32 peers, which then take some from theirs.

| Bound | Transfers | Leaders after them | Placing and applying, three runs |
|---|---|---|---|
| none | 652 | 651-676 | 1.04, 1.30, 0.85 s |
| 32 | 1,329 | 644-687 | 1.01, 1.02, 0.64 s |
| 32, with no transfer between two servers that are within the tolerance of the mean | 1,052 | 641-691 | |

The last rule is not merged: it ran only in this benchmark. The 1,800 transfers in master-view.md come
from a run on real processes, and were not reproduced.

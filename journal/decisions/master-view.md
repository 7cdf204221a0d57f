# What the master stores, and how it finds work

**Problem.** A new leader must resume repair within 1.5 s at 200,000 tablets, replace each replica
once, and never spend time per heartbeat on all tablets.

**One copy of each configuration.** The catalog holds the committed configurations, in pages of
consecutive tablet IDs. Each master's view holds only leaders, inventories, and the reported
configurations that the catalog lacks so far. A second full copy in the view would let the planner act
one catalog commit earlier, at about twice the memory; it was not built. Catalog, view and inventories
together take 31 MiB for 200,000 tablets, and 318 MiB for 2,000,000.

**Sweeps instead of an index by server.** When a server changes state, the planner inspects all
tablets, 16,384 per step; otherwise only those that changed. At 200,000 tablets the sweep and the plan
for 2,000 repairs take 32 ms in 14 steps (longest 7 ms). An index from servers to tablets would save
those 32 ms per failure and cost 600,000 more entries. At 2,000,000 tablets the sweep takes 0.7 s.

**No throttle in the master.** It sends every repair at once, and the servers' slots and byte rates
pace the copies. Only moves are limited, to 16 per server, so that a repair never queues behind many.

**No callbacks on commits.** Each component compares the index of its last proposal with the applied
index, and reads the result from the catalog. Losing leadership destroys the components, and the next
leader constructs them from the catalog and its own view, so failover has no code of its own.

**Measured** on real processes with empty tablets, on an overloaded 32-core machine:

| Event | Result |
|---|---|
| 2,000 replicas on 6 servers, from the first command until `cluster check` passes | 0.20, 0.13, 0.26 s |
| 200,000 tablets on 100 servers: leader master killed, until a new table exists | 0.16, 0.12, 0.14 s |
| The same cluster: leader master paused at the first of 6,000 repair commands, until the new leader sees all healthy (one run) | 0.77 s, with exactly 6,000 replacements |
| 4,000 tablets: leader master paused, until a new table exists, three times 2 s apart | 0.89, 1.27, 1.71 s |
| Refilling a returned server with 1,867 empty replicas | 12 to 14 s, and about 1,800 leadership transfers where 667 would do |

The third pause misses the 1.5 s. The likely cause, not confirmed, is that each resumed master counts
as a false suspicion and raises its peers' timeout.

**Steps that are still long.** A snapshot is encoded on the loop: 20 ms at 200,000 tablets and 317 ms
at 2,000,000, once per 16 MiB of commands. Restoring one takes 52 ms and 2.4 s, at a start or on a
master that is not yet a voter.

**A wrong guess.** The repair delay first counted from the last heartbeat received, so a repair could
start half a second before the server had been gone that long, and the benchmark reported 0.03 s for
2,000 replicas. It now counts from when the next heartbeat was due.

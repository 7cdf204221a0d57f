# A verdict from the actual witness lists

The verdict had been patched twice with signs of a coming change: a server's own `is_changing`, and its count of known servers. Five
reproductions still passed the check and then lost tablets to one failure. Each sign was late or miscounted in some case.

The verdict now asks the question itself: without each server, machine and location, do a position quorum and a confirmation quorum
of each server's witnesses remain? It uses the functions that the servers use, which moved to `src/base` for that. No quorum and no
rule of the selection has changed, so the Spin model is the same.

Many clusters cannot withstand every such loss, and their check must still pass. The options were reasoned through, and the last was built.

| Option | Why not |
|---|---|
| Require every quorum | Three machines never confirm a boot without one of them |
| Expect a count of witnesses from the number of machines | It misses locations. With locations of one, two and one machines, a server must have two of three witnesses in one. |
| Repeat the selection's rules as conditions | Two copies of six steps; any difference is a check that never passes |
| Run `SelectWitnesses` on all live servers, and require what its result withstands | Chosen. The present witnesses are preferred, so a server that has converged gets its own list. |

The selection runs only for a list that lacks some tolerance, on at most six candidates of each machine, location and role, and no
longer once it has found better lists for 16 servers.

The first version assumed that a converged server always gets its own list. In 4 of 600 random layouts the check never passed: one
machine had servers of one role in two locations, and the greedy selection then depends on the order of the candidates. Such
alternatives to a present witness are now left out.

For voters, the leader master counts the tablets with a majority on one host or in one location, if the servers that accept replicas could
hold them otherwise. The count ends when the balancer rests, so a tablet that no disk has room for does not fail the check for good.

**What remains.** The verdict knows only declared locations, so masters need `--location` too. Replicas are spread by host names, not
by kernels. A master's page and metrics lag by a heartbeat.

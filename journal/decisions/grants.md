# Grants

**Problem.** Every reader could read every table, and every admin could drop one. Grants name tables, but requests to tablet servers name tablets,
and those servers know no table names. They must also enforce the grants while no master answers.

The options were decided by reasoning, and not built side by side.

| Question | Rejected | Chosen |
|---|---|---|
| How a tablet server learns what a caller may do | Signed tokens from the masters, as in Kudu: a revocation within 5 s needs tokens that expire in 5 s, and then a master outage stops all users. Grants in each tablet's log: a grant would write to every tablet. | The heartbeat's response carries the whole policy when it is newer, with the IDs and names of the tables that some grant covers. A file keeps it. |
| A new grant or table that the server has not heard of | Making DDL wait for all servers: one silent server delays it. A version in the client's requests: an open handle does not know of a later grant. | Before it refuses, the server sends a heartbeat, and holds the request until the leader has answered or 500 ms have passed. Permitted requests never wait. |
| Where the check is | In each service, with an error per tablet: a new method would be open by default. | In front of the handlers, for callers with a user name only. It parses the request once more, and refuses unknown methods. |
| Naming a certificate | A hash of its bytes: anyone can turn an ECDSA signature into a second valid one, and thereby change the hash. | The serial number |
| `nyala serve` | Checking names in Python: a second implementation, which SQL might bypass. | It acts for the user, and the servers check. Each user has a Flight server and workers of its own, because a handler cannot see the TLS proxy's caller. |

## Traps that the design had to close

- **Relays** forward with the role `node`. The request header now carries the user's name. A `user` certificate without a name would have been
  forwarded as a node, so it has no role.
- **An absent tablet** has no table to check, but a copy or a split can create it while its request waits. The handler gets an ID that no tablet has.
- **A request can mix tables,** and is refused as a whole. After a refusal, the client sends each table's calls separately.
- **The wait for the heartbeat causes hedges,** which made a refused write's outcome unknown. The client now counts the attempts that were not refused.
- **A delayed duplicate of a grant** could have undone its revocation. Changes have request IDs, as DDL does.
- **A recovery of the catalog from an old copy** would have restored revoked access. It takes the newest policy of any tablet server.
- **Backups and imports** ask for the cluster's status, and restores create tables called `_restore_...`. Users get the status without its texts,
  and those tables now stay in the namespace.

## What an independent test found

Heartbeats alone were not enough. If all masters stopped within a second of a revocation that had returned, it never applied during their outage (2 of 2 runs),
and a user's new table was refused throughout (8 of 8). So the option that the table rejects was needed after all: the leader sends each version to the live servers,
and grants and DDL return after their answers. A silent server delays them by at most 2 s, and only while it counts as live.

A recovery of the catalog from an old copy gave a renamed table its former name, and with it back to that namespace's users. The tablet servers'
policy shows that the name is outdated, so such a table now gets a neutral one.

## Cost

Other roles pay one binary search of the revoked serial numbers per request. While a grant exists, each creation or rename of a table sends the whole policy
to every server: about 30 bytes per covered table. That was not measured; with 10,000 tables and frequent DDL, sending only the changes would be the next step.

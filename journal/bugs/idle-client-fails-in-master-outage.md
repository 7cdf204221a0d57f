# Without a leader master, an idle client could not use an altered table

Found by models that tested the catalog and the clients and wrote none of the code, with `idle_client_fails_in_master_outage` and
`master_outage_after_alter`.

**Cause.** Tablets refused the former schema version, and only the leader master gave out descriptions. A scan also needed the leader once a
lookup had shown a newer table version.

**Fix.** The master sends the table's description with each alteration, and tablet servers keep it in memory. A client that knows its
description to be outdated asks the leader, and after 200 ms also any master and the table's servers, one by one. A lookup that shows a newer
version fetches its description at once.

**Rejected.** Taking only the schema from the tablet's refusal. It does not say that another table has taken the handle's name, so a stale
handle would write to the renamed table.

**After restarts** the descriptions were gone. Every server with a replica now gets one, and keeps its cache in a file. Logging it
in each tablet would be exact, but multiplies its size by the tablet count, and needs a feature level. A lost or old file costs only
availability, so nothing waits for its write. The first version never removed it, which the simulator reported in 23 of 34 seeds.

**Limit.** A server that got its replicas after the alteration has no description. One that has it is enough.

**Tests.** `MasterOutageTest`. **Cost.** Up to 16 MiB of encoded descriptions per tablet server, and larger `AlterTablets` requests.

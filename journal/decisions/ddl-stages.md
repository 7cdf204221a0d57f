# The stages of a DDL operation

**Problem.** An alter may rename a table, change its columns, and drop and add ranges, including the
same range. That touches thousands of Raft groups at different moments, and must look like one step.

**Order: create, seal, publish, send the schema.**

| Alternative | Why not (by reasoning) |
|---|---|
| Publish, then seal | After dropping and adding the same range, a stale client could get an acknowledgement from the old tablet while another client already reads the new one. |
| Send the schema, then publish | One unavailable tablet would stop the whole table: the other tablets would refuse the only schema that clients can get. |
| Hold `GetTable` while an operation runs | The same outage, for every new client. |

The price is that a client can meet a sealed tablet that the master still lists, and must retry.

**Refusals are logged too.** Otherwise an attempt that is delayed in the network could create a table
after its retry was told that the name exists. It also replaces the leadership confirmation.

**Timestamps.** A repeated scan must fail if a range was dropped, and must not see a range that was
added. The publishing entry is therefore stamped above every seal's timestamp, and above every scan
that relied on a gap (`fence_timestamp`). The master's own clock guarantees neither.

**A wrong guess: "a leader is enough".** Creation first ended when each tablet had a leader, so with
two of three replicas, and would even place a member on a silent server. The simulator found in 1% of
its seeds that one wiped disk then made the tablet unavailable for good: a member without a replica
cannot vote, and only a leader may copy one to it. Creation now waits until every member has confirmed
a durable replica, and places a tablet again, under a new ID, if a member is not live. With no spare
server it waits.

**Batches.** Placements are committed 4,096 at a time, which is also how a tablet is placed again.
Removal was one command at first; for 200,000 tablets it blocked the loop for 63 to 94 ms. In batches
the longest step was 6 to 10 ms in three runs.

**Measured** on real processes, on a 32-core machine that other jobs overloaded (load average 40 to
80), with empty tablets:

| Tablets, tablet servers | Runs | Create | Add a column | Drop |
|---|---|---|---|---|
| 4,000 on 6 | 3 | 0.10 to 0.13 s (before the rule above) | 0.023 s | 0.02 s |
| 200,000 on 100 | 1 | 7.0 s | 1.0 s | 1.8 s; replicas deleted after 2.9 s |

During that creation the leader master used 4.8 s of CPU and reached 47 MiB, and the slowest of the
HTTP probes that pass through its loop took 182 ms.

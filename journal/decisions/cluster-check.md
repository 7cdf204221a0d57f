# The cluster check at 2 million tablets

**Problem.** On 3,000 servers, `nyala cluster check` had not ended after 50 s. With `--checksum`, the
masters reported up to 564,000 tablets as under-replicated for two minutes. The causes below are from
reading the code; the old version was not profiled at that size.

| Cause | Change |
|---|---|
| All servers were asked for their replicas at once, about 500 MB in all. On the saturated link, servers seemed silent. | 48 calls at a time. Followers omit the configuration. A server that the master lists as live gets a second call. |
| The client kept a protobuf message in a `std::map` for each replica. | One record of about 200 bytes per tablet |
| The listing of a table had 10 s for all its pages, and built four strings per tablet. | A timeout per page, and only IDs |
| All leaders computed checksums at once. Each answered in many partial responses, and each of those became requests to followers: up to one RPC per replica. | Batches of up to 1,024 tablets of one leader, 32 at a time. A call has one response, so a batch costs one RPC per server that it involves. |
| Each result and each follower's request repeated the schema, about 1 GB in all. | Once per run of equal schemas in a message |
| Each replica was one task for a worker thread. | A task doubles up to 64 replicas while they hold few rows. |

Each batch takes its own timestamp, so a long comparison cannot outlive the history retention. The timeout
applies to a batch for the same reason: pacing would otherwise fail a cluster with much data.

A window that grows with the cluster was not built. It would shorten the comparison of large data on
hundreds of machines, but the check cannot know how many servers share a machine.

**Measured** once, with 1 million tablets on 210 servers that shared 18 cores: a check and then a check with
checksums took 17 s together, and passed.

## The probe's key search

The benchmark's probe drew one candidate key per tablet in each of about 14 rounds, and listed all
tablets in each round, for each of two probes. Listing an already cached table also moved the rest of
the client's cache for each page, which is quadratic. Now the search lists once and covers one range,
because keys that differ only in their range share a hash bucket. In that run, connecting the clients and
the search took 14 s together.

A write to all 133,000 tablets that a lost machine led is 60 MB, so its latency would measure the link.
One such round at the instant of the fault needs that instant, which an observed fault does not give. So
the rounds rotate, and the outage is that of a sample. In the run above, 14 servers stopped 2.8 s before the
scheduled time, and the result dated the fault to within 0.1 s: outage 1.9 s with `--heartbeat-interval 1s`,
and 200,000 replicas repaired 18 s after the delay.

## The check as the benchmark's clock

| 200,000 tablets on 100 servers, busy machine | Before | After |
|---|---|---|
| Check, three runs | 3.5, 2.8, 2.9 s | 1.0, 0.7, 1.0 s |
| With checksums, one run | 6.3 s | 2.2 s |
| The servers' loops in that run | 12.4 CPU-seconds | 5.8 |

The benchmark ran checks back to back during a repair. In `customer`, one took 2.3 s under load even after
these changes, while the master's log showed a repair of 0.3 s. So the earlier repair times of 6 and 10 s at that
size were probably mostly the check's. With over 50 processes, the benchmark now polls the master's counts,
confirms a count of zero with one check, and reports how long that took.

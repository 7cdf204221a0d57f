# Scans that followers serve

## Problem

A tablet's scans were limited to one server, and stalled for an election when that server was lost.
Any replica may serve a snapshot once it has applied the entry that the leader's fence noted.

## Design

The planning round already fences every leader. If the caller allows followers, each leader also
returns its last applied entry. The client passes that entry to the follower with each page request.

| Question | Choice | Reason |
|---|---|---|
| How does an idle follower learn that the entry is committed? | The leader sends its commit index when it answers the planning round. | Otherwise it takes up to a tick of 100 ms. Letting the client's word advance a commit index was rejected: a client must not be able to affect Raft. |
| What does a lagging follower do? | It refuses at once, and the leader serves the rest of that tablet. | A wait needs a timeout, and holds a callback in a replica that may be cut off. Under `freight` at 50,000 rows/s, followers served 11,992 pages and refused 168 (1.4%). |
| Is the index enough? | No, the entry's timestamp is compared too. | After a forced recovery, a lost replica may hold another entry at the same index. |
| The snapshot is later than a tablet's fence | That tablet's leader serves it. | Only a leader can fence again. It did not occur in the `freight` run. |
| A follower's other errors (history floor, schema, seal, overload) | The leader decides. | A follower's view may be older or newer than the leader's. |
| A later scan must not choose a lower timestamp than an answered one | The leader records its fence as a served scan. | It never sees the pages. |

## The default is the leader

Measured on a 32-core virtual machine at a load of 30 to 60.

| Workload | Leader | Follower | Any |
|---|---|---|---|
| The table of `scan-flushed`, 8 Python analysts, million rows per server CPU-second, two runs | 167, 170 | 92, 92 | 68, 71 |
| `freight` at 50,000 rows/s, scan p50 and p99 in ms, one run each at the same time | 22 and 55 | 28 and 68 | |
| One tablet of 1,000,000 rows in memory, `--threads 1`, 8 analysts, million rows/s, one run each at the same time | 279 | | 487 |

With balanced leaders, followers add no capacity, and two or three replicas each cache the same
pages. The first row's scanned columns fit the caches once but not twice, which is the likely cause
of its loss; its followers also had only 2 s of warmup. `any` wins where scans concentrate on few
tablets, so it is an option and not the default.

## Do the tests notice?

The simulator draws the option for each scan and each repetition. With the follower's check of the
entry removed, 15 of 100 seeds failed. `FollowerScanTest` covers the commit broadcast, a lagging
follower, and the loss of each server during a scan.

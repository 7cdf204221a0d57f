# Where the time goes at full size, after the fixes for stalls

**Question.** Do the changes to elections, [witness calls](witness-calls.md), [write rounds](round-alignment.md) and [repair](zone-repair.md) hold on 300 machines? The master's load, the bounded
peer sets and the chance that some machine stalls all depend on that number, so no smaller cluster can tell.

One run of the [baseline's](full-size-baseline.md) scenario: 300 two-core servers in ten zones, three two-core masters, and 26 four-core generator machines. The customer's load ran at 403,000 rows/s, and the replay added 602,000.
The code was 635e9411 with the changes of 4cee18aa and 46911b4f, just before they were committed. It lacks the later write throttle of 5efbce09. Figures of c3bcac13 are in parentheses. They come from other machines, whose
masters and generators may have had other sizes, so small differences mean nothing.

**No request failed, and no answer was wrong.** After the power loss, all 124,682,610 rows were read back exactly. `nyala bench verify` still failed for both workloads, because its check could not compare 16 and 22 tablets, for an
untraced reason. A `nyala cluster check --checksum` right afterwards passed for all 203,000. No check found a mismatch.

A server lost 14% (13) of its CPU time to its host at the median, 35% (39) at the 90th percentile, and 59% (66) at most. The network is tunnelled on the servers' own cores.

| Phase, in s | Limit | How the limit is counted | Half of the servers | 90% | Last | Slowest probe write |
|---|---|---|---|---|---|---|
| No fault, for 170 s | 0.007 | Two round trips of 3 ms, and a sync | | | | **1.2** (4.9) |
| Failover of one server, on 21 peers | 0.035 | 20 ms of silence, four round trips, three syncs | 0.14 (0.18) | 0.71 (0.24) | 0.90 (0.38) | **1.2** (0.60) |
| Its repair: 1,863 replicas and 319 MB (505), to 59 servers | 0.4 (0.7) | 18 sources at 42 MB/s | 1.1 (0.9) | 1.8 (1.6) | 2.1 (2.6) | 0.64 (0.43) |
| Failover of a zone at 1,000,000 rows/s, on 242 peers | 0.035 | As above | 0.26 (0.26) | 0.62 (0.48) | 0.94 (0.85) | **1.1** (2.9) |
| Its repair: 61,017 replicas and 8.9 GB (10), to 269 servers | 0.8 (0.9) | 33 MB for each at 42 MB/s | **2.7** (11) | **3.8** (15) | **7.7** (16) | 1.2 (1.4) |
| Start after the power loss, until a server is live | | | 2.0 | 2.8 | 4.3 (5) until all tablets serve, 5.3 until all have three live replicas | |

Repairs count from the end of the repair delay, and are sampled every 0.25 s. The master logged their ends after 2.7 and 7.7 s. It was killed 3 s into the zone's, and its successor led after 0.12 s.
A failover is a server's last message that tablets have a leader again, within 1 s of the fault. For the single server, 18 such messages came within 0.20 s, and three after 0.7 s; those may belong to another stall.

| Requests before the first fault, in ms | Limit | Median | p99 | Slowest |
|---|---|---|---|---|
| Single write | 7 | 55 (50) | 434 (745) | 3,146 |
| Get | 6 | 41 (40) | 467 (1,114) | 3,604 |
| Batch of up to 5,000 rows | 7 | 164 (168) | 1,229 (44,000) | 3,768 |
| Scan of 19,000 tablets | | 754 (770) | 3,047 (3,178) | 4,325 |

| The median server | At 400,000 rows/s | In the zone's repair, first 5 s |
|---|---|---|
| Machine: busy, taken by the host, idle | 46, 14 and 40% (51, 13, 36) | 64, 11 and 25% (62, 9, 29) |
| Of its two cores, `nyalad` used | 0.32 (0.35) | 0.5 (0.49) |
| Event loop: running, waiting for a core, waiting for events | 23, 19 and 58% (25, 24, 51) | 35, 36 and 29% (33, 33, 34) |
| Log: a sync is in progress, as the loop sees it | 65%; 470 a second (68%; 680) | 67%; 350 a second (70%; 450) |
| Sent, of about 42 MB/s | 2.6 MB/s (2.8) | 11.7 MB/s (6.9) |
| Each second: rows applied, peer frames, witness calls | 3,800; 1,970; 330 (3,800; 1,670; 870) | 10,800; 1,250; 750 (10,300; 1,380; 890) |

## Why the last were last
- **The zone's repair is now its tail.** 98% of the replicas were installed after 3 s, and the last 150 took from 5 to 7.7 s. Two of the three servers that installed most of those had lost 57 and 68% of their CPU time, and the leader that
  finished most of them 60%. The 13 receivers that lost over 45% got 168 replicas each, against 236 for the fast ones. That is still too many; a likely reason is that a target may always have 128 small copies.
- **Before that, the master limits it.** The leader's loop ran for 77% of the first 2.5 s, and waited for a core for 16%.
- **The single server's last two receivers** had lost 43 and 57%. That repair is assigned at once.
- **Slow machines still move leaderships.** In 170 s with no fault there were 84 (175) demotions, of which 74 hit machines that had lost over 15%, and 109,000 (118,000) elections. 99% of those were transfers.
  From 1 to 16 servers (5 to 26) were degraded at a time.
- **No batch lagged for long,** and no generator was over 77% busy. No write waited for the memtable budget in the sampled periods.

## What stands in the way
- **The targets are missed:** 0.3 s for an outage, and 3 s for the zone's repair. The slowest probe write is 1.2 s with or without a fault, so the machines' stalls hide the failover. Those stalls were not traced one by one.
  The servers logged 1,457 slow log syncs and 348 slow loop iterations.
- **Write rounds save less than in the simulator.** The median server ran 21 rounds a second, where 40 would be all, and at 470 syncs and 1,970 frames a second most work is outside them. Whether the rounds were late or switched off was not determined; on 40 machines, 72bf648e had run all 40. Witness calls fell to 113,000 a second
  (250,000), and rose again to 200,000 under the replay. A row costs 235 us (250) of server CPU, against a roofline of 18.
- **A repair that has started stays where it is.** Nothing moves a copy off a slow receiver or leader, and the [delay window](zone-repair.md#tried-on-the-copies-and-not-kept) takes their waits for a core for a queue.
- **The master** spends about 30 to 40 us on each replica, all on one loop.

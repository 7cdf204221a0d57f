# Where the time goes at full size

These figures are of release 0.5.0 (c3bcac13), before write rounds and postponed elections. They are the baseline for the work on stalls.

One run on 300 two-core servers in ten zones, each with `--memory-limit 256MiB`, three masters and 26 generator machines.
The customer's load ran for 420 s on 200,000 tablets, at 403,000 rows/s. From 290 to
380 s, a replay added 600,000 rows/s. One server was stopped at 200 s, a zone at 330 s, and the leader master was killed 3 s into that repair.
Afterwards every machine lost power, and the 31 stopped servers returned with their old disks.

**No request failed, and no answer was wrong.** After the power loss, all 124,674,059 rows were read back exactly, and the checksums agreed.

The hosts were contended. A server lost 13% of its CPU time to its host at the median, 39% at the 90th percentile, and 66% at most.
The network is tunnelled on the servers' own cores.

| Phase, in s | Limit | How the limit is counted | Half of the servers | 90% | Last | Slowest probe write |
|---|---|---|---|---|---|---|
| No fault, for 190 s | 0.007 | Two round trips of 3 ms, and a sync | | | | **4.9** |
| Failover of one server, on 18 peers | 0.035 | 20 ms of silence, four round trips, three syncs | 0.18 | 0.24 | 0.38 | **0.60** |
| Its repair: 2,000 replicas and 505 MB, to 61 servers | 0.7 | 18 sources at 42 MB/s | 0.9 | 1.6 | 2.6 | 0.43 |
| Failover of a zone at 1,000,000 rows/s, on 229 peers | 0.035 | As above | 0.26 | 0.48 | 0.85 | **2.9** |
| Its repair: 61,089 replicas and 10 GB, to 269 servers | 0.9 | 38 MB for each at 42 MB/s | 11 | 15 | 16 | 1.4 |
| Start after the power loss | | | | | 5 until all tablets serve, 9 until none lags | |

Repairs count from the end of the repair delay. The zone's figures and the start are sampled every 2 s; the master logged the end of that repair after 14.7 s.

| Requests before the first fault, in ms | Limit | Median | p99 |
|---|---|---|---|
| Single write | 7 | 50 | 745 |
| Get | 6 | 40 | 1,114 |
| Batch of up to 5,000 rows | 7 | 168 | 44,000 |
| Scan of 19,000 tablets | | 770 | 3,178 |

| The median server | At 400,000 rows/s | In the zone's repair |
|---|---|---|
| Machine: busy, taken by the host, idle | 51, 13 and 36% | 62, 9 and 29% |
| Of its two cores, `nyalad` used | 0.35 | 0.49 |
| Event loop: running, waiting for a core, waiting for events | 25, 24 and 51% | 33, 33 and 34% |
| Log: a sync is in progress, as the loop sees it | 68%; 680 a second | 70%; 450 a second |
| Sent, of about 42 MB/s | 2.8 MB/s | 6.9 MB/s |
| Each second: rows applied, peer frames, witness calls | 3,800; 1,670; 870 | 10,300; 1,380; 890 |

## Why the last were last
- **Slow machines.** Four of the five last receivers of the first repair had lost 50 to 61% of their CPU time, and all five of the zone's 54 to 68%.
  The master kept giving them copies.
- **The reaction to them is expensive.** In 170 s with no fault, there were 175 demotions and 118,000 elections. 159 of the demotions hit machines that
  had lost over 15%. Witness calls were 250,000 a second, and two thirds of all requests; a run of 0.3.0 had 65 a second for each server.
- **Servers mostly wait, and wake up too often.** Neither a disk's bandwidth nor a link was near its limit, and no write waited for the memtable budget before the faults.
  A row cost 250 us of server CPU, against a roofline of 18.
- **The zone's repair** used a sixth of the links. Its limit was not identified; the bound of 10,000 repairs in progress and the master's failover are candidates.
- **Over 1% of the batches lagged by up to 50 s,** from the start, and caught up by the end. One generator machine was 40% busy and had lost 50%,
  so the cause may be that machine. That is unproven, because the shards' own records were not kept.

## Bugs that it showed
- From 5 to 26 servers were degraded in every sample under load, so `nyala cluster check` fails for as long as one machine in 300 is slow. Without writes,
  one of the last five checks passed. Upgrades and other procedures wait for that check after each server.
- `nyala bench` dated the first fault 9 s early, since an unrelated stall was the slowest nearby. With two observed faults it reports one repair of 154 s.

## What follows from it
Servers mostly waited, so less work for each row would not help. The coordination must change: fewer syncs, frames and witness calls for each row, no
elections of idle tablets for a short stall, and fewer copies for slow machines. [Write rounds](write-rounds.md) and
[postponed elections](postponed-elections.md) address the first two, and have not run at this size.

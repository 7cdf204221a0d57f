# What only showed with hundreds and thousands of servers

All are single runs on virtual machines with a tunnelled network. docs/performance.md has the last
figures.

| Cluster | What happened | Change |
|---|---|---|
| 300 servers | Creating 200,000 tablets blocked the leader master for over 400 ms, and it was deposed. Location lookups then took most of its CPU. | master-loop-cost.md. The second run had no such election. |
| 300 servers | One scan of 19,000 tablets took 7,000 to 9,000 requests. | Scan requests are batched per server. Scans were still slow in the second run; the cause is unknown. |
| 3,000 servers | The cluster never formed. Heartbeats gave up on a master after 400 ms of silence, like a client's calls, and the reconnections kept all three masters at 100% with about 500 servers live. | Heartbeats wait four of their intervals, and follow `--heartbeat-interval`. All 3,000 were live within 3 s. The two changes were not measured apart. |
| 3,000 servers | Creation ran at 3,700 tablets/s. A placement step is 200 tablets at this size, which is about one request per replica. | Placed tablets are now sent in full batches. This was not measured again. Placement itself still visits every server for every replica. |

## Open: the load generator's first shard

In the second 300-server run, shard 0 completed under 60 rows/s from the start and stopped reporting
after 28 s, while the other 15 ran. It alone creates the tables, runs the probes and watches the
servers, and its machine's tunnel was busy. Whether the harness or the client is at fault is unknown.

In the five-server run the harness reported recovery after 120 s, although the master's log shows it
29 s after the fault. That run used `--start-at` and an `observe` fault; the cause was not looked for.

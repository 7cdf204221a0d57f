# Pacing small frames

**Problem.** With 300 servers, a batch has about one row for each tablet, and a leader's tablets are
spread over 32 peers. Batching by loop iteration then gives nearly one frame for each row and follower.
On one-core machines with a tunnelled network, the server took 19% of the core and the packets most of
the rest. A one-row write took 40 ms, although an idle round trip takes 2 ms. An election and the write
after it are about seven round trips, so this also set the outage.

**Options.**

| Option | Verdict |
|---|---|
| Nagle's algorithm | Not tried: it waits for delayed acknowledgements even when nothing is busy. |
| A fixed interval between frames | Measured below. It would add that interval to every write on a fast network. |
| An interval in proportion to the round trip | Not tried: distance is not congestion, so a cluster over several sites would only get slower. |
| An interval in proportion to the queueing delay | Chosen. Every frame already carries its send time, so its excess over the fastest recent frame costs nothing to measure. It includes the time for which the receiver had no CPU. |

**Measured** on 48 one-core servers with 2,000 replicas each, at 64,000 rows/s, which is the customer's
request rate per server. Single runs in this order on the same machines; rows were not read back. The
outage is the longest probe write after each of three stops of a server.

| Interval | Batch p50 and p99 before the faults, ms | One-row write p50, ms | Outages, s |
|---|---|---|---|
| None | 116, 283 | 39 | 1.06, 1.13, 1.13 |
| 1 x the delay (about 7 ms) | 95, 311 | 35 | 0.95, 0.93, 0.85 |
| Fixed 15 ms | 76, 410 | 30 | 0.80, 0.74, 0.88; and 1.64 when a server stalled by itself |
| 2 x the delay, and partial responses merged for 3 intervals | 99, 295 | 32 | 1.08, 0.86, 0.86 |
| 4 x the delay, at most 20 ms, and the same merging | 83, 250 | 29 | 0.80, 1.02, 0.88 |
| None | 125, 315 | 47 | 1.11, 1.21, 0.97 |

The last variant with pacing is in. Merging was added because clients received 2.7 responses per
request. By itself it is not separated from the change of the factor: the one-row writes of the machine
that also runs the probe fell from 32 to 22 ms with it, and the others did not move. Election messages
end the interval at once; that was added afterwards, and not measured apart.

**A wrong guess:** that the cores would become idle. They stayed over 90% busy, since the tunnels batch
less when they have less to do. The server's own CPU per row rose by about 12%, which is not explained.

**Limits.** Pacing is off below 1 ms of mean delay, and when frames average over 2 KiB, where bytes
are the cost and waiting would only add latency. `peer_delayed_flushes_total` shows when it is on.

# What only showed with hundreds and thousands of servers

All are single runs on virtual machines with a tunnelled network. docs/performance.md has the last
figures.

| Cluster | What happened | Change |
|---|---|---|
| 300 servers | Creating 200,000 tablets blocked the leader master for over 400 ms, and it was deposed. Location lookups then took most of its CPU. | master-loop-cost.md. The second run had no such election. |
| 300 servers | One scan of 19,000 tablets took 7,000 to 9,000 requests. | Scan requests are batched per server. Scans were still slow in the second run; the cause is unknown. |
| 3,000 servers | The cluster never formed. Heartbeats gave up on a master after 400 ms of silence, like a client's calls, and the reconnections kept all three masters at 100% with about 500 servers live. | Heartbeats wait four of their intervals, and follow `--heartbeat-interval`. All 3,000 were live within 3 s. The two changes were not measured apart. |
| 3,000 servers | Creation ran at 3,700 tablets/s. A placement step is 200 tablets at this size, which is about one request per replica. | Placed tablets are now sent in full batches. This was not measured again. Placement itself still visits every server for every replica. |

## The load generator's first shard

In the second 300-server run, shard 0 completed under 60 rows/s and stopped reporting, so the run had no
outage figure. The client was suspected. In fact the generators' processes were numbered shard by shard,
which gave shard 0 four analysts and most of the writers, and its tunnel was saturated. The numbers are
now interleaved. Its health polling also asked all 300 servers ten times a second, and now uses the
leader master's counts.

## Runs with that fix

One-core servers, whose CPUs were 82 to 100% busy with the tunnels included. The analysts' selectivity was
0.01. Every run passed its checks and read back every row.

| Servers | Rows/s | Fault | Outage | Repair | Notes |
|---|---|---|---|---|---|
| 60 | 82,000 | Partition, then power loss | 0.79 s | 1.9 s | Write p99.9 389 ms, against 344 ms before |
| 300 | 404,744 | Pause, then power loss | 1.06 s | 0.43 s by the master's log | Write p50 and p99 119 and 287 ms before the fault |
| 300 | 405,018 | SIGSTOP; SIGKILL of another 40 s later; the leader master killed 0.4 s into that repair | 1.72 s; at most 0.6 s | 1.9 s; 3.4 s | The next master resumed 0.13 s after the kill. 4,001 replacements for 4,001 tablets. |

The last run's result says 0.598 s. It is wrong: the harness recorded the fault 2 s after it happened, so
the slow probe writes fell into the phase before it.

## 3,000 servers with traffic

Creating 2,000,000 tablets took 218 and 235 s after placement stopped visiting every server
(master-loop-cost.md), against 520 s. Open problems from those two runs:

- The outage probe searches for one key per tablet, which had not ended after 10 minutes. The second run
  had no probe. It carried 2,000 rows/s through the loss of 200 servers, which were repaired in 84 s.
- `nyala cluster check` had not ended after 50 s, and its checksum comparison overloaded the machines.

## Capped disks and links

A victim with 4,710 MiB of files was repaired in 59.0 s from four sources at 20 MiB/s. The first attempt
measured nothing, because `--start-at` was ignored without `--shard-count`. In the second, the caps slowed
the preload, so the traffic began 19 s after the fault and there is no outage figure.

## 300 servers on one machine, without its disk

Single runs on 18 hyperthreads of a busy machine, with data in `/dev/shm`, no analysts and a repair delay of
3 s. The probe adds 6,700 rows/s, except in the last row.

| Rows/s | Fault | Outage | Repair, by the master's log | `repair_seconds` | Servers' cores |
|---|---|---|---|---|---|
| 2,000 | Silent loss | 0.54 s | 0.30 s | 2.4 | 8.0 |
| 2,000 | Kill | 0.11 s | 0.24 s | 3.1 | 8.1 |
| 10,000 | Silent loss | 0.67 s | 0.64 s | 5.2, with a last check of 3.3 s | 10.7 |
| 21,000, and a probe of 10,000 | A master | | | | 14.3; write p50 180 ms |

So the earlier misses at 50,000 rows/s were probably an overloaded CPU as well as the disk. With 200,000
tablets, nearly every row has its own entries and frames, about 0.45 ms of CPU in the last row. At
10,000 rows/s the servers' profile is `sendmsg` 20%, waiting and waking 23%, `recv` 7% and the log's
thread 7%; applying rows is 2%. No function of the product stands out.

## 300 machines, with shared failure evidence and paced frames

At `f2568aa`: 300 one-core servers, 24 generator machines, a repair delay of 10 s, and the analysts'
selectivity at 0.01. Each run lost three servers, 12 s apart, so a fault overlaps the end of the last repair.

| Run | Rows/s | Faults | Outages, s | Repairs by the master's log, s | Write p99.9 before and in a repair, ms |
|---|---|---|---|---|---|
| 1 | 406,844 | SIGSTOP and power loss; SIGSTOP; SIGKILL | 0.75, 0.83, 0.66 | 1.7, 1.9, 1.7 | 1,671 and 688 |
| 2 | 398,775 | SIGKILL; SIGSTOP; SIGSTOP | 0.67, 1.16, 0.73 | 1.6, 1.2, 1.5 | 754 and 1,933 |

Run 1 passed: 19.3 million rows read back, and equal checksums. Run 2 had no failed request or wrong answer
during the traffic, but its read-back is void. The first run's ledgers, which have another seed, were
unpacked over its own, so nearly every row counted as both lost and extra, and the machines were gone
before that was noticed.

- Run 2 also had a 2.0 s probe write, 11 s after its last fault. Both runs counted about 80 false
  suspicions, which is two or three servers that stalled for their 32 peers. Whether the machine or the
  server stalled is not known.
- The probe's round takes 0.11 s at the median with no fault, and a failover is several such rounds. That
  would explain 0.4 s after SIGKILL. The rest of the 0.66 s was not traced.

## Leader balancing kept 3,000 servers overloaded

Creating 2,000,000 tablets saturates the tunnels, so servers suspect each other and leaders move. The
master then asked for 19,000 leadership transfers a second, 7.2 million in twelve minutes. They kept the
tunnels saturated, which caused more suspicions, and so more imbalance. After 200 servers were stopped, the
cluster did not recover: four minutes later 35,000 to 60,000 tablets were unhealthy, and thousands of requests
had failed.

The first guess was the port probes (failure-detection.md). They were one cause, but fixing them left this.
A round now makes at most 1,000 transfers for balance. Restarting only the masters with that limit, in the
collapsed cluster, gave 2 unhealthy tablets after 30 s, and one machine's suspicions fell from about 50 a
second to none. At this size a round takes 5 s, so the leaders of a returned machine take about 11 minutes
to move back. Transfers off a server in maintenance are not limited.

## 400,000 repairs at once never finished

With that limit, 200 of 3,000 servers were stopped again. The master ordered all 400,000 repairs within
seconds. Two minutes later, 337,000 tablets were still under-replicated by its view, and it had sent 4.3
million commands, of which 3.9 million were refused. Every server counted as live, so its view must have been
stale. The likely cause, from reading only, is that reports timed out, and that the full reports which then
follow timed out too. An earlier run had repaired the same loss in 54 s, with no probe traffic.

The master now keeps at most 10,000 repairs in progress. In a new cluster, the same loss was repaired at a
steady 3,500 replicas a second, in 153 s, with one more full report and a tenth of the commands refused. No
request failed. No other limit was tried.

It is still a poor result. The probe took 5.8 s at the median before the fault and up to 130 s in the repair, and
the run counted 34,000 suspicions. Each machine's tunnel is one thread, which was already 80 to 90% busy
between faults. Untried: a lighter probe, a limit that follows the cluster's delay, and heartbeats that are
spread over their interval when many servers share a machine.

## The leader master ran out of memory

In that run, the final scan of all 2,000,000 tablets saturated the tunnels again, and up to 296,000 tablets had no
leader. The leader master then grew from 0.5 to 16 GB within five and a half minutes, and the kernel killed it.
Another master took over at once, and stayed at 430 MiB.

No heap profile was taken. By reading, the cause is the queue of large reports. It had no bound, and got 2 ms
of each loop iteration, however long the planner's step in that iteration was. A report that times out makes
its server send a full one, while small heartbeats keep that server live. 2,800 full reports of about 100 KB
every 5 s are 56 MB/s, which matches the growth. It would also explain the stale view in the stalled repair above.

The queue now drops reports that are past their deadline, and takes 100 ms of each iteration once it has
had a backlog for 1 s. `OverdueQueueIsNotStarvedByOtherWork` shows the starvation and its end. The run at
3,000 servers was not repeated with this change.

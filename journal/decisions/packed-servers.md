# 200 servers on each machine

`packed` has 3,000 servers on 15 eight-core machines, with `--heartbeat-interval 1s`. That flag lengthened the failure
detector's timeouts, and no others. Each fixed timeout below turned a queue into more traffic. All figures are single runs.

| Where it showed | What happened | Change |
|---|---|---|
| Simulator: 30 servers with 500 packets/s each, and one lost | Calls to witnesses and copy sources gave up after 400 ms of silence. The cluster made 600 new connections a second without end, and installed 338 of 450 copies. | Those calls wait for `max_suspicion_timeout`. All 450 were installed within 4 s. `PackedScaleTest` is this case. |
| Real machines, with that change | No creation finished in 111 s. Elections were retried after 150 ms, each at its own random time and in its own packets. The machines were saturated, and 15% of the segments were retransmissions. The master repeated the round every 20 s. | Election, stagger and probe timeouts follow the heartbeat interval. A server's retries end on one grid. A round is repeated only once its elections stop making progress. Together: about 50 s. |
| The same | `--suspicion-timeout 3s` alone changed nothing in 50 s. | |
| Real machines, with all of those | The leader master changed ten times. Each time, a follower's probe of its address had taken over 75 ms while it read reports. | A master's probe waits for `max_suspicion_timeout`. |
| The same, after 200 servers were stopped | The repair window grew from 32,768 without a lost command, until the machines saturated: up to 309,000 tablets had no leader. The cluster was healthy 110 s after the fault, and a master used at most 685 MiB. | The window is at most 16,384. |

In that run the fault came 30 s late, and the read-back had not ended when the machines were returned, so it has no verdict.

## The repair window trades against writes

On 50 machines with 12 servers each, a window of 32,768 repaired one machine's 24,000 replicas in 3.5 and 3.7 s. One of
8,192 had taken 6.8 s, in a cluster that was not settled. But the burst stalled writes for longer than the failure itself:
1.08 s at 2,000 rows/s, and 3.2 s at 40,000.

Ordering repairs by leader lets them share commands and copies. Among six servers it left one target 82 copies of 100, so
only clusters of 500 servers or more use it.

## The last run

One run of ace1493. Creation took about 61 s, with no change of the leader master. After 200 servers were stopped, no
operation failed in 149 s of traffic, and all tablets were healthy within 121 s of the fault. A machine used 5 to 6 cores and
about 60,000 TCP segments/s, and a master at most 727 MiB.

This run has no verdict either: the comparison of replica checksums had not ended when the machines were returned.
After the traffic, the machines saturated again, and the master counted up to 642,000 unavailable tablets. That coincided with
the final checks, and with the restart of a `wide` cluster on other machines of the same network. The cause is not known.

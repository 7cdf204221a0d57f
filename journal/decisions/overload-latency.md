# The write throttle steers by latency, and rejects until its rejections are replaced

**Problem.** With [the first throttle](write-throttle.md), 32 clients had a goodput of 31 to 56% in `bench/storage/overload.py`, and many clients needed 5 to 13 s to
recover. `DefaultOptionsGoodputTest.StaysNearTheCapacity/0` failed with 6 of 14 seeds.

## Causes

| Cause | Evidence |
|---|---|
| The benchmark's generator shared its cores with the servers. | At three times the capacity it started batches up to 5 s late, with timeouts of milliseconds. With two cores of its own, the unchanged client's goodput was 98% of the applied rows, instead of 48%. |
| The window was a *peak* throughput times a latency. With many clients, each one's peak exceeds its share. | With 32 clients, writes took 2.4 s throughout the overload. |
| A client that starts under load takes the queue for the minimum latency, and so raises its target to a quarter of the timeout. | In the simulator, batches took 0.9 s with a nominal target of 0.4 s. |
| Before the first rejection, up to 4 s of work was in the tablets' queues, with half of its timeout spent. | In the failing seeds, a failover took 3 s behind those queues, and up to 1,547 writes were applied after their timeout. |
| After an overload, the pending count falls too slowly to be told from a closed loop's. | Writes of its last second were served up to 4.9 s later, ahead of new ones. |
| A round of rejections after a fall also hit the writes that had arrived since. | A closed loop failed up to 2.4 s after the overload, where its test allows 2 s. |
| An overload ended 2 s after the last rejection. | At 1.1 to 1.4 times the capacity, the queue grew back to 4 s twice in 30 s. |

## The target latency

One client, a lost server and the default options, with 14 seeds. The figures are the lowest and the mean goodput, in percent.

| Target before an overload | Target in it, plus two minimum latencies | Weight of a slow batch | Goodput |
|---|---|---|---|
| The peak rule: a quarter of the timeout | 350 ms | | 70; 84 |
| A quarter | 350 ms | 0.5 | 53; 83 |
| An eighth | 350 ms | 0.5 | 63; 76 |
| An eighth | 350 ms | 0.15 | 69; 84 |
| A quarter | 600 ms | 0.5 | 57; 99 |
| An eighth | 600 ms | 0.5 | 79; 94 |
| An eighth | 500 ms | 0.15 | 84; 96 |
| **An eighth** | **600 ms** | **0.15** | **91; 102** |

The first column decides the worst seeds, and the second the mean. A tablet has one batch in flight, so with short batches, a stall of one server leaves the others idle.

## Many clients

128 simulated clients and a lost server, with four or five seeds. Each row is on top of the last.

| Rule | Goodput | Recovery in s, mean and longest |
|---|---|---|
| Before | 74; 89 | 3.3; 4.7 |
| The latency rule, with a bounded minimum latency and an earlier pause | 67; 80 | 0.8; 1.1 |
| Two or three waiting writes share a batch | 71; 82 | 1.4; 1.8 |
| Writes of the last 0.5 to 0.6 s survive a round | 109; 123 | 2.2; 2.3 |
| **Rounds continue until the rejected writes are replaced** | **110; 117** | **1.1; 1.7** |

**Wrong guesses.**
- The loss in the second row was blamed on pauses and on idle disks, but 20 settings of the pause and the window gave 67 to 78% in the worst seed, and the logs synced without a break. A write that
  shares no batch costs more, and the rejections had left nothing to share one with.
- A minimum window of three writes, also behind a batch, had a goodput of 115 to 129% in the simulator. On a real cluster, 32 clients then kept 2 s of work queued, and recovered in 5 s.
- Extending an overload while writes wait made one stall of 0.9 s, 3 s after the load had fallen, reject 42 writes. A round now needs half as many pending writes as the last one left.
- Pausing from 0.7 s on kept a real cluster at three quarters of its capacity for 15 s after the overload: the slowest of 48 tablets sets the pause.

| Rejected by reasoning | Why |
|---|---|
| Servers drop writes whose attempt has timed out | The client sends the same batch again, since later writes of its keys must follow it. Executing the first attempt answers the second sooner. |
| Servers report their queueing delay | A constant bound on the minimum latency does nearly as much, without a change of the protocol. |

## Results

The simulated test above passed with all of 16 seeds, at 90% or more and 104% on average. After the rule against stalls and a rebase onto changes of the failure
detection, it passed with all of 28, at 83% or more, and more writes timed out in its failover. Which of the two costs that is not known. The closed loop's last failed write starts at most 0.3 s after the overload.

`overload.py --cores 4 --row-count 1500000 --period 2.5 --timeout 5 --memory-cap-mib 0` ran once for each cell, on a machine with a load average of 60 to 250. The
closed loop gave between 62,000 and 142,000 rows/s, so the goodput says little. In every run, about all applied rows counted as goodput.

| Clients | Load | Before: goodput in percent; recovery in s | After |
|---|---|---|---|
| 1 | 1.5 times, `--kill` | 129; 0 | 100; 0.4 |
| 1 | 3 times, `--kill` | 104; 0.2 | 110; 0.3 |
| 32 | 1.5 times | Not run | 130; 2.5 |
| 32 | 3 times | 68; 9.9 | 137; 0.6 |
| 32 | 1.5 times, `--kill` | 97; 5.0 | 69; 9.9 |
| 32 | 3 times, `--kill` | 109; 7.5 | 75; 2.3 |
| 128 | 3 times, `--kill` | 72; 20.7 | 120; 1.7 |

All runs precede the rule against stalls. The second and the last row also precede the one that extends an overload. Without it, the first row's recovery took 7.7 s. In the two rows with 69 and 75%, the servers' cores were
saturated throughout, and the load after the overload was about 70% of what they applied.

**Not solved.**
- Many clients slightly above the capacity each reject rarely, so some leave the overloaded state, and queue for up to a timeout again.
- 512 simulated clients recover in about 3 s. Each learns of the end only from its next batch, after its pause.
- 32 simulated clients keep a latency of about 1 s at a third of their capacity, as before, since writes that share no batch cost 2.5 times as much there.
- An overload that ends before the first rejection leaves up to a timeout of writes, which drain in order.
- A write whose timeout is shorter than one batch takes is still sent, and applied after its timeout.

## On a machine of its own

Two clean alternating pairs of 72bf648e and b12129ec, with 32 clients at 1.5 times the capacity and `--kill`. A third had a contended host.

| | Before | After | Target |
|---|---|---|---|
| Goodput, percent | 75; 72 | 65; 63 | 80 |
| Recovery, s | 17; 17 | 14; 9.5 | 2 |

So this case lost a tenth of its goodput for an earlier recovery, and misses both targets. The change stays, because the first throttle timed out writes in a failover, and three times the capacity recovered in 7 to 21 s.

# A delay-based window for copies and scans

**Problem.** On nine machines with 500 Mbit/s links, a repair of 5.8 GB raised the write p99 from 18 to
316 ms. The default copy rate of 200 MiB/s was above the link's, so TCP filled its queue.

## Where to control

| Option | Verdict |
|---|---|
| A window of copy requests | Not built. A flow's share is about 35 KiB, so it needs thousands of small requests and disk reads a second, and does nothing for scans. |
| The kernel's pacing, steered by `TCP_INFO` | Not built. Delayed acknowledgements lengthen its round trips as the rate falls, and the simulator could not run it. |
| Receipts and a window in `FrameConnection` | Chosen. Requests stay large, and any large response can use it. |

## First version: the base is the shortest round trip

Nine four-core machines with 500 Mbit/s links and 125 MiB/s disks, 40,000 rows/s, 5.4 GB copied. Single
runs; the new rows were read back. Rates are for each server.

| Target delay | Load | Write p99 before and in the repair, ms | Rate in the first half | Repair |
|---|---|---|---|---|
| 1.5 ms | `freight` | 87, 92 | 38 MB/s | 26 s |
| 2.5 ms | Batches up to 1,000 rows, 20 small clients | 29, 62 | 37 MB/s | 27 s |
| 1.5 ms | The same | 33, 59 | 37 MB/s | 44 s |

The released version copied 56 MB/s under the second load, and its slowest writes took 0.6 to 1.2 s. That
run's script loaded the wrong client, whose scans failed, so it has no percentiles.

Each repair had a long tail, in which a few flows ran at several MB/s.

## Options, without the database

Eight three-core machines at 500 Mbit/s. Each fetched from all seven others for 3 s, and sent 1,000 calls of
4 KB a second. Single runs; the mean over the machines. An idle call took 2.4 to 2.7 ms, with a p99 of 5.7 to
7.0 (3.3 and 9.1 in the series of the first four rows).

| Sender | MB/s | Slowest machine | Call p50, p99, ms |
|---|---|---|---|
| Plain TCP | 57 | 56 | 113, 256 |
| First version | 40 | 24 | 9.9, 18.8 |
| With the minimum of 16 samples, not 4 | 38 | 13 | 14.0, 22.3 |
| With a smoothed base | 39 | 7 | 20.7, 32.0 |
| Base from probes at each whole second, target 0.5 ms | 36 | 31 | 6.0, 12.3 |
| The same, with paced writes | 37 | 31 | 6.0, 12.8 |
| Paced, target 1 ms, half the increment | 40 | 28 | 6.0, 12.6 |
| Paced, with each machine's probes 120 ms after the last one's | 41 | 36 | 7.2, 14.9 |
| No window, evenly paced at a fixed rate | 29; 39; 46; 52 | | p99 12.1; 16.9; 17.9; 21.8 |

**Wrong guess.** The tail looked like jitter that starves a flow, so the first fixes filtered more. They made
it worse. Flows that start together take each other's queue for their base, and the one with the highest
base takes the link. Probes that drain the queue together fix that.

**The roofline.** The last row shows that these tunnels double a call's p99 at half of the link's rate, with no
queue at the link at all. The window is at least as good as any fixed rate there.

**Choice.** Probes, without pacing, which gained nothing measurable and costs a timer for each write. With a
target of 0.5 ms, one flow reached 16 MB/s and three reached 30; with 1.5 ms, three reached 37. So the target is a third
of the base, and at least 1 ms. Reno in place of the kernel's BBR changed nothing.

**Removed.** Commit `f2d2155` let foreground bytes earn permits to exceed the window, as a guaranteed share.
A probed base contains any queue that others keep up, which guarantees a share too.

**Slow links.** At 10 Mbit/s in the simulator, a round outlasted the probe, so four flows missed each other's
probes and queued 100 ms. A probe now starts with any sample, and lasts four round trips.

## Result

Nine four-core machines with 500 Mbit/s links and 125 MiB/s disks, 2,000 replicas each, and no flag but a repair
delay of 3 s. `freight` at 40,000 rows/s, with batches up to 1,000 rows and 20 small clients, from one machine. One
server was killed, and 5.4 GB were copied. No request failed, and the rows of each run were read back. The
preloaded rows were not.

| Version | Write p50 / p99 before, ms | In the repair | After it | Repair | MB/s: first half, mean |
|---|---|---|---|---|---|
| `fd4dc8a` | 20 / 46 | 274 / 2,048 | | 17 s | 52, 41 |
| Just before `42f4b8c` | 26 / 70 | 35 / 87 | | 31 s | 35, 22 |
| `42f4b8c` | 29 / 69 | 40 / 93 | 18 / 36 | 29 s | 36, 23 |
| `42f4b8c` | 24 / 65 | 34 / 81 | 22 / 46 | 30 s | 36, 22 |

Compactions ran before each fault of the new version, so the period after the repair is the fairer base. Against it, the p99
is 2.6 and 1.8 times as high. Clients leave about 56 MB/s, so copies use 64% of that at first, and 40% overall.
The target of 70% is missed. The tail remains: the last few flows each reach far less than the link's rate.

A target of half of the base, with increments of 16 KiB, gave 39 MB/s and 54 / 104 ms in the first 10 s of
one run. It also more than doubled the tolerated queue of a simulated 10 Mbit/s link, so it is not in.

**Scans are not solved.** Eight full scans back to back, at 200 MB/s, raised the write p99 from 38 to 1,245 ms.
Their client shared one machine and tunnel with the writers. Where the writes waited was not determined.

## Second version

Eight four-core machines at 500 Mbit/s, without the database. Each sent 300 calls a second to all others at once,
which took 4.0 to 4.9 ms when idle, with a p99 of 8.1 to 10.5. Single runs of 2 to 4 s; means over the machines.

| Sender | All to all: MB/s, call p99 | One flow: MB/s | 56 flows of pages into one machine: call p50, p99 |
|---|---|---|---|
| The version above | 36, 15.0 | 9 | 115, 204 |
| Shortest round trip as the base, target 3 ms, Reno | 35, 15.8 | 16 | 44, 151 |
| With four writes per window | 34, 17.4 | 24 | |
| With those writes paced | 42, 17.9 | 25 | 11, 21 |
| Paced, probes that start at a send, target 4 ms, BBR | 45, 24.1 | 33 | 13, 22 |
| The same with a target of 3 ms and half the gain | 46, 16.3 | | |

**Wrong before:** that pacing gains nothing. The whole window left as one write and returned as one receipt, so
there was nothing to pace. The last column probably explains the 1,245 ms: flows that missed a probe took the
others' queue for their base. Without a limit on the link, the p99 of that case stayed at 130 ms with probes, and
was 37 ms with the shortest round trip as the base. Probes stay, because they guarantee a share under peak load.

`small/repair-with-data` on nine four-core machines at 500 Mbit/s and 125 MiB/s, with 5.9 GB copied. Clients
leave 56 MB/s. The archive was nine tables, so that nine machines could load and check it. Single runs, all with
disk pacing and with targets chosen by bytes, which gave each receiver 737 to 747 MB.

| Change | Repair, s | MB/s: steady, mean | Write p99 before; in the repair; after, ms |
|---|---|---|---|
| The last sender above | 29.7 | 38, 25.0 | 47; 106; 103 |
| Copies of 16 MiB instead of 64, target 2 ms | 23.3 | 38, 31.9 | 51; 79; 39 |
| Increments by the window's square root, 32 MiB, 16 slots per source, target 3 ms | 19.8 | 44, 37.5 | 55; 88; 49 |
| And writes of 32 KiB, probes every 2 s | 20.4 | 45, 36.4 | 51; 86; 45 |

The rest is the tail, in which one receiver's last copies run alone. So copies are now 8 MiB.

With the target of 3 ms, eight full scans raised the write p99 from 41 ms to 120 ms from their own machine, and
to 88 ms from the writers' machine. Scans now have a target of 1 ms.

### Result of the second version

`0979cea`, on other machines of the same kind. No request failed, and after each repair all 75.6 million preloaded
rows and those of the traffic were read back from the leaders. Replica checksums were not compared.

| Repair, s | MB/s | Share of the spare link | Write p50 / p99 before, ms | In the repair | After it | Ratio of p99 | Elections |
|---|---|---|---|---|---|---|---|
| 18.3 | 40.8 | 73% | 28 / 63 | 54 / 118 | 22 / 52 | 1.9 | 2,935 |
| 19.6 | 38.0 | 68% | 22 / 44 | 58 / 147 | 25 / 108 | 3.3 | 5,308 |
| 20.3 | 36.6 | 65% | 17 / 45 | 57 / 121 | 24 / 57 | 2.7 | 5,192 |

**Both targets are met in one run of three.** The loss itself needs about 780 elections, so healthy servers were
suspected. Whether those suspicions, the smaller copies or the machines raised the latency above that of the
earlier runs was not determined. Other link and disk speeds were not run on real machines.

In one run, eight full scans of 570 to 650 MB/s of decoded rows raised the write p99 from 39 ms to 70 ms from their own
machine, and to 75 ms from the writers' machine.

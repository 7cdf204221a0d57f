# Measurements of releases 0.2.0 to 0.4.0

This was docs/performance.md until it became one set of current figures. It keeps the comparisons between releases,
the failed runs and the commits. "Now" is release 0.3.0.

## Hardware and method

Except under [Real machines](#real-machines), the servers and the load generators ran together on
one otherwise idle virtual machine: 32 AMD EPYC cores, 125 GiB, one virtual disk, Linux 6.18. Nyala
ran with fsync and its default timeouts, without TLS. [benchmarking.md](../../docs/benchmarking.md) defines the
workloads, the checks and each measure.

```
make package
.venv/bin/nyala bench run bench/workloads/dense/silent-loss.toml --set recovery_timeout=30
.venv/bin/python bench/peers/kudu/run.py bench/workloads/dense-light/pause.toml --attempt-timeout 60
```

A figure with a second one in parentheses is the median and the worst of three runs. Figures separated
by semicolons are all the runs. Any other is a single run. Every run passed its checks, unless the text
says otherwise. The same commit's rates differ by up to 25% between two such machines.

The figures up to [Queries](#queries) are from builds of release 0.3.0, each from when its mechanism was
added; the journal entries name the commits. Those under [Release 0.2.0](#release-020) were not repeated.

Kudu is release 1.17.1, with the flags in `run.py` and its default of no fsync.
It ran the same workload files on the same kind of machine. A Kudu figure marked † comes from a
different load generator, at 10,000 rows/s in the fault tests.

The disk takes 0.9 to 1.7 GB/s from six processes (`dd if=/dev/zero of=FILE bs=1M count=3000
oflag=direct,dsync`), and varies that much from one minute to the next. A synced 4 KiB append takes 0.29 ms.

## Failures

`dense` has 6 tablet servers with 2,000 replicas each, and takes 400,000 rows/s, 2,000 small clients
and 8 analysts. The outage is the slowest probe write from the fault on, so it includes the repair.

| `dense` | Now | 0.2.0 | Target | Result |
|---|---|---|---|---|
| Outage, `silent-loss`, alternately, in s | 0.217; 0.145; 0.081 | 0.430; 0.422; 0.422 | 0.1, and 0.15 at worst | Missed |
| Its repair of 2,000 replicas, in s | 4.2; 4.7; 3.7 | 2.7; 3.2; 3.2 | 3 | Missed |
| Its write p50 / p99 before the fault, medians in ms | 7.1 / 30 | 5.7 / 26 | 1.25x | At the limit |
| The same in the repair | 25 / 197 | 9.6 / 39 | p99.9 within 2x | Missed |
| Outage and catch-up, 15 s `pause`, in s | 0.25 and 3.7 | 0.43 and 2.6 | 0.1 and 3 | Missed |
| Write p99 with eight full scans, over that without | About 3x | | 2x | Missed |
| Outage, `silent-loss`, on a machine whose virtual CPUs waited for their host, in s | 19.9; 3.5; 0.42; 4.5; infinite | 1.21; 0.44; 0.43 | | Two runs failed |

**This load leaves little reserve.** In the last row, the five remaining servers could not hold it, suspected each other,
and let requests time out. The host delayed this version's runs more than those of 0.2.0. The cause is not known;
`journal/decisions/stability-at-scale.md` has the comparisons.

## Real machines

Virtual machines with their own disks. Their network is tunnelled on their own cores, with an idle round
trip of 2 to 3 ms.

### Gray failures

`bench/gray_failures.py` with `small/gray-one-server.toml`, on nine four-core servers. Each cell is the p99 from 1 s
after the onset, then the longest request, in ms: the worst of three runs. The target is twice the p99 without a fault,
and 300 ms. The last column is one run on other machines. The other columns are from 0.3.0, whose gets needed only a plain
majority. They do not hold for today's gets, which have only the simulated figures below.

| Fault of one server | 200-row batch | Get in 0.3.0 | Scan | Result | Batch in 0.2.0 |
|---|---|---|---|---|---|
| None | 63 / 84 | 26 / 65 | 71 / 77 | | 34 / 53 |
| Silent loss | 65 / 126 | 21 / 52 | 98 / 98 | Met | 53 / 471 |
| Clients cannot reach it | 63 / 197 | 22 / 102 | 62 / 174 | Met | 19,923 / 21,234 |
| 25% packet loss | 86 / 145 | 29 / 62 | 102 / 102 | Met | 1,786 / 2,425 |
| 20 disk operations per second | 71 / 279 | 22 / 48 | 65 / 95 | Met | |
| 5% packet loss | 112 / 209 | 35 / 93 | 164 / 299 | The scans' p99 missed in one run | 221 / 606 |
| 100 ms delay | 72 / 160 | 27 / 67 | 109 / 166 | The same | 446 / 532 |
| Stops for 300 ms of 350 | 124 / 203 | 33 / 62 | 168 / 262 | The same | 885 / 1,016 |
| Full disk | 133 / 219 | 26 / 57 | 137 / 158 | The p99 missed in one run | |
| 10 Mbit/s | 61 / 492 | 23 / 166 | 117 / 256 | Missed | 647 / 2,884 |
| Cut off from half of its peers | 1,032 / 2,392 | 24 / 1,376 | 1,393 / 2,163 | Missed, and worse than 0.2.0 | 154 / 1,196 |

The outages after the silent loss were 92, 98 and 112 ms, against a target of 150. No request failed and no answer was
wrong; two of the three runs also read their rows back. In single runs, the longest request took 93 ms with an expired
certificate, 270 with an unreachable address, 91 with a lossy leader master, 315 with two degraded servers, 991 with a slow
location, and 688 with 30 ms between all servers.

The p99 of a busy client's gets in the simulator, in ms, from seeds 1 and 2 of
`build/bin/client_test --gtest_filter='*GrayFailure*' --gtest_output=xml`:

| Fault of one server | Round trip up to 1 ms | Up to 6 ms |
|---|---|---|
| None | 1.1 | 12.7 |
| Slow disk | 1.1 | 5.9 |
| Clients cannot reach it | 1.8 | 17.4 |
| Full disk | 2.6 | 17.4 |
| Silent loss, packet loss, delay, stops, a slow link, or cut off from half of its peers | 4.2 to 6.4 | 20.7 to 25.0 |

In the last row, gets ask [witnesses](../../docs/witnesses.md#the-rule), and miss the target with the short round trip. An idle client that
still takes the degraded server for the leader needs a hedge first, and then up to 44 ms with the long one.

![Latency through a series of faults, beside release 0.2.0](../../docs/images/gray-failures.png)

### Repair with data

`small/repair-with-data.toml` on nine four-core servers with 500 Mbit/s links and 125 MiB/s disks. 5.95 GB were copied, and
all preloaded rows were read back. Replica checksums were not compared.

| | Now | 0.2.0 | Target | Result |
|---|---|---|---|---|
| Write p99 in the repair, in ms | 118; 147; 121 | 2,048 | | |
| The same over that before the fault | 1.9x; 3.3x; 2.7x | | 2x | Missed in two runs |
| Repair, in s | 18.3; 19.6; 20.3 | 17 | | |
| Share of the spare link that copies use | 73%; 68%; 65% | | 70% | Missed in two runs |
| Write p99 with eight full scans and without, in ms | 70 and 39 | | 2x | Met |

### 300 and 3,000 servers

Single runs. `journal/decisions/stability-at-scale.md`, `tablet-creation.md` and `packed-servers.md` have the commands and details.

| | Now | 0.2.0 | Target |
|---|---|---|---|
| `customer` at 407,000 rows/s and 0.95 GB per server: outage after a silent loss, in s | 0.18; 0.23 | 0.73 to 1.16, on one-core machines | 0.25 |
| The same for a whole location; for 25% packet loss | 0.26; 0.43 | | |
| Its repair of one server; of a location's 59,000 replicas, in s | 4.2; 9.4 | | |
| Its elections per second without a fault | 130 | | None |
| Its median server, loaded and idle, in cores | 0.31 and 0.014 | 0.21 and 0.007 | 0.1 and 0.005 |
| `starved`: outage, in s | 0.39; 0.50; 0.44, and up to 0.98 without a fault | 0.71 to 0.84 | 0.75 |
| `wide` at 2,000 rows/s: outage after the loss of a machine, in s | 0.51 | 0.80 | 0.4 |
| Its creation of 2,000,000 tablets; its repair, in s | 34; 3.2 | 179; 5.8 | 30; 3 |
| Its scan by a new client | 5.6 s, 274 MiB | 47 s, 1 GiB | 5 s, 256 MiB |
| Its idle leader master, which kept moving leaderships, in cores | 0.2 to 0.86 | 0.28 | 0.1 |
| Its recovery from a power loss. The read-back afterwards gave no result. | Over 37 s | 20 to 47 s | 10 s |
| `packed`: healthy after the loss of a machine | 121 s | A master ran out of memory | 300 s |

`packed` has no verdict. During its final checks the machines saturated, and 642,000 tablets counted as unavailable.

## Queries

`bench/first_scan.py --table TABLE --tablets N` scans 2 columns of 8 million new rows under a 10% predicate, once the servers
are idle. These are million rows per CPU-second: medians of three alternating runs, with 0.2.0 in parentheses.

| Table, tablets | First | First after a kill | Third | Thousand upserts per CPU-second | Target of 60 |
|---|---|---|---|---|---|
| `sensor_events`, 24 | 98 (5.2) | 122 (18) | 130 (156) | 179 (220) | Met |
| `sensor_events`, 4,000 | 50 (4.8) | 59 (15) | 67 (73) | 158 (193) | Missed |
| `shipments`, 24 | 52 | 64 | 69 | 161 | Missed |
| `shipments`, 4,000 | 27 | 30 | 34 | 140 | Missed |

That is 22% more CPU per ingested row, against a target of 15%. Followers have since stopped preparing rows for scans,
which gave 10 to 16% on a busy machine, and may slow the scan after a kill.

| First scans with `--system`, single runs | `sensor_events` | `shipments` |
|---|---|---|
| Kudu, 24 tablets | 5.7, and 0.5 with 4,000 | 1.6 |
| DuckDB on Parquet, on a busy machine | 41 | 22 |
| ClickHouse with `FINAL`, on a busy machine | 5.9 | 3.6 |

`bench/compare_queries.py --repeats 5` has 30 million rows. Times are ranges of three runs, in ms. The target is
half of DuckDB's time.

| Query | First | Median | DuckDB on Parquet | Sent to the client | Result |
|---|---|---|---|---|---|
| `count(*)` | 50 to 66 | 20 to 21 | 11 to 13 | 0.1 kB | Missed |
| 6 groups | 89 to 100 | 47 to 54 | 54 to 63 | 0.8 kB | Missed |
| Time buckets | 112 to 130 | 46 to 53 | 94 to 99 | 5 kB | Missed in two runs |
| Top 10 | 55 to 60 | 31 to 34 | 56 to 58 | 1.7 kB | Missed |
| Join | 49 to 55 | 41 to 46 | 70 to 78 | 85 kB | Missed |
| 100,000 groups | 77 to 108 | 59 to 68 | 166 to 176 | 3.2 MB | Met |
| `LIKE` | 97 to 103 | 41 to 43 | 160 to 169 | 96 kB | Met |
| `OR` | 34 to 47 | 38 to 44 | 143 to 165 | 36 kB | Met |
| Float `>` | 18 to 20 | 18 | 97 to 109 | 26 kB | Met |
| Latest row per key | 115 to 128 | 105 to 115 | 925 to 952 | 5 MB | Met |

`bench/scale_queries.py` groups a billion rows on 30 four-core machines during 400,000 rows/s of ingest. The first
query took 1.29 s, against a target of 1 s. Later ones took 0.29 to 0.45 s at the median, and at most 0.76 s with one
server paused.

## Java and YCSB

`bench/peers/kudu/ycsb.py --records 100000 --seconds 7`, in thousand operations per second: medians of three runs, and one
run with fsync. Workload E is short scans, which in Nyala also have a snapshot and key order.

| | Load | A | B | C | D | E | F |
|---|---|---|---|---|---|---|---|
| Nyala | 15.9 | 23.6 | 41.4 | 50.3 | 43.6 | 11.7 | 19.5 |
| Kudu | 9.2 | 13.4 | 27.0 | 27.8 | 25.1 | 15.8 | 10.3 |
| Kudu with fsync | 6.0 | 10.1 | 24.5 | 28.2 | 25.6 | 16.8 | 8.3 |

With `python/timing/compare_clients.py --java --rows 2000000 --columns 30`, Java's bulk writes reach 82 to 121% of the C++
client's rate, and its scans 89 to 106%. Those are medians of three runs on a busy machine, where single runs vary twofold.

## Release 0.4.0 beside 0.3.0

Release 0.4.0 pads each log sync to 4 KiB, and a get waits for both followers. These are medians and ranges of three alternating
runs in the `dense` shape on 32 AMD EPYC cores, with 0.4.0 at `abf8e37`. `journal/decisions/cost-of-correctness-fixes.md` has all runs and
their commands.

| | 0.4.0 | 0.3.0 |
|---|---|---|
| `small-writes` for 8 s: log bytes per sync | 4,111 (4,110 to 4,111) | 621 (621 to 624) |
| Its p50, in ms | 1.18 (1.09 to 1.34) | 1.20 (1.18 to 1.23) |
| Its server CPU, in s | 12.2 (11.7 to 13.4) | 12.2 (12.0 to 12.4) |
| `point-reads` for 8 s: p50, in ms | 0.36 (0.34 to 0.39) | 0.32 (0.32 to 0.32) |
| Its p99, in ms | 1.09 (1.04 to 1.22) | 0.91 (0.86 to 0.91) |
| `scan-flushed` for 5 s: million rows per second | 967 (925 to 1,003) | 1,010 (985 to 1,013) |
| Its million rows per CPU-second | 124 (118 to 126) | 124 (113 to 127) |
| `silent-loss` at 400,000 rows/s: server CPU, in s | 125 (119 to 137) | 120 (113 to 130) |
| Its write outage, in s | 0.077 (0.065 to 0.086) | 0.089 (0.079 to 0.174) |
| Its repair, in s | 2.7 (2.2 to 4.3) | 3.2 (2.7 to 4.2) |
| Its write p50 before the fault, in ms | 8.6 (8.6 to 10.1) | 7.5 (7.5 to 9.2) |
| Its get p50 before the fault, in ms | 1.55 (1.41 to 1.73) | 0.98 (0.98 to 1.17) |
| Its get p50 during the fault, in ms | 5.6 (4.5 to 6.6) | 2.0 (2.0 to 2.3) |
| Its get p99 during the fault, in ms | 43 (33 to 45) | 20 (18 to 40) |

## Release 0.2.0

Since these measurements, witnessing has added about a tenth to the CPU time of a write. The scans are repeated ones.
Single runs of this version give 124, 76, 91 and 2.6 million rows per CPU-second for the four scan workloads. A point read
now needs one round trip, but took 0.48 / 2.8 ms in one run on one machine, beside 0.40 / 1.4 ms for 0.2.0.

### Beside Kudu

`dense-light` has the same servers and replicas at 3,000 rows/s, which Kudu also holds. Kudu and Nyala
(at `e0dc0d7`) ran alternately on one machine, `kill` and `silent-loss` with `cluster.repair_delay=10`.
Kudu's client resends after `--attempt-timeout`.

| `dense-light` | Nyala | Kudu, 2 s timeout | Kudu, 60 s timeout | Kudu † |
|---|---|---|---|---|
| Longest write outage, 15 s `pause` | 0.42 s | 8.5 s | 18.4; 18.1 s | 19.3 s |
| Stale reads in that run | 0 | 24 | 6; 14 | |
| Longest write outage, `silent-loss` | 0.42 s | 8.7 s | Over 60 s: requests failed | |
| Longest write outage, `kill` | 0.022 s | 4.4 s | 7.5 s | 3.8 s |
| Repair of 2,000 replicas, `kill` | 0.61 s | 23 s | 22 s | 15 s tuned; 74 s by default |
| The same, `silent-loss` | 0.75 s | Unfinished after 120 s | Unfinished after 120 s | |
| Write p99.9 before the `kill`, and in the repair | 7 and 12 ms | 260 and 770 ms | 274 and 598 ms | 14 and 709 ms |
| Cores per server, `kill` | 0.07 | 2.8 | 2.8 | |

Of Kudu's runs, only `kill` passes. Its stale reads use `READ_LATEST`, which Kudu does not promise to be
linearizable. With the 2 s timeout, `pause` also ended with 55 old or inconsistent rows, probably because
a first attempt landed after its resend. Why its repair did not finish in `silent-loss` was not traced:
with the 60 s timeout, 25 tablets remained.

### Density

| Idle server with 2,000 replicas, for 10 s | `dense` | `customer` | Kudu, `dense` | Target | Result |
|---|---|---|---|---|---|
| Memory | 13 MiB | 11 MiB | 736 MiB | 24 MiB | Met |
| CPU, share of a core | 0.27% | 0.71% | 146% | 1% | Met |
| Threads | 1 | 1 | 138 | 8 | Met |
| Descriptors | 21 | 61 | 4,040 | Independent of replicas | Met |
| Creating the tables | 0.08 s | 4.5 s | 10 to 16 s | 1 s; 30 s in `customer` | Met |
| Busiest master | 0.3%, 10 MiB | 5%, 45 MiB | 1.8%, 156 MiB | | |

Kudu's `idle` run had `--flag log_thread_idle_threshold_ms=1000`.

### Throughput

All in the `dense` shape. CPU time is that of all masters and tablet servers, so it counts three
replicas. Writes ran with `--set duration=8`, and scans with 5 s, so these are **bursts**. Kudu had
`--attempt-timeout 30 --flag maintenance_manager_num_threads=4` and a longer warmup.

Each cell is rows per second, then rows per CPU-second. Kudu's machine was not that of the Nyala column;
on it, `e0dc0d7` took 732,000, 1,209,000 and 1,313,000 rows/s.

| Upserts | Nyala | Kudu | Kudu with `--fsync` | Kudu † | Target | Result |
|---|---|---|---|---|---|---|
| `upsert-scattered` | 776,000 / 80,000 | 15,300 / 537 | 2,020 / 104 | 4,900 / 207 | 400,000 / 40,000 | Met in a burst |
| `upsert-batched` | 1,233,000 / 192,000 | 532,000 / 20,500 | 245,000 / 10,000 | 206,000 / 10,100 | 70% of the roofline, sustained / 100,000 | CPU met; sustained rate not shown |
| `upsert-24-tablets` | 1,334,000 / 192,000 | 466,000 / 25,700 | 742,000 / 33,300 | 1,240,000 / 50,000 | The same / 150,000 | CPU met; sustained rate not measured |

Kudu ran `upsert-scattered` with 2 writers instead of 16; with `--fsync`, the virtual CPUs often waited
for their host. Its `upsert-24-tablets` was slower without fsync than with it, so the † column is the
fairer one there.

**Roofline.** After compression, a row costs 1,390 bytes of log and flush over three replicas, so the
disk bounds the rate at 620,000 to 1,080,000 rows/s (864 and 1,506 MB/s in two consecutive measurements).
Directly after those, `upsert-batched` with dropped ranges averaged 616,000 rows/s for 90 s, and 372,000
to 878,000 in periods of 15 s (`bench/sample_periods.py`, at `ab4141b`). That is 57 to 99% of the roofline,
so the run does not show that the target is met. The per-byte work of three replicas bounds the CPU at
about 530,000 rows per CPU-second, with assumed rates for copies, checksums and decompression.

`bench/scale_cores.py bench/workloads/scaling/upsert-batched.toml --directory /dev/shm` pins three servers.
Consensus stays on one thread, so writes gain little beyond four cores.

| Cores per server ‡ | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Thousand rows/s | 645 | 1,055 | 1,529 | 1,583 |
| Thousand rows per CPU-second | 219 | 196 | 182 | 172 |

| `freight` for 10 s, alternately ‡ | Plain | Mutual TLS |
|---|---|---|
| Rows per CPU-second | 59,900 (56,500) | 51,300 (50,000) |
| Write p50, in ms | 12 (20) | 18 (20) |
| Peak memory of a server, in MiB | 528 (533) | 559 (572) |

| Scans, in million rows | Nyala | Kudu | Kudu † | Roofline per CPU-second | Target per CPU-second | Result |
|---|---|---|---|---|---|---|
| `scan-flushed` | 1,031 / 147 | 262 / 34 | 518 / 46 | 290 | 150 | Missed |
| `scan-flushed-4000-tablets`, `warmup=20` | 837 / 85 | | | 165 | 100 | Missed |
| `scan-in-memory` | 728 / 52 | 160 / 8.4 | 89 / 7.9 | | 20 | Met |
| `scan-full` | 19.4 / 3.3 | No scan ended in the 5 s | 12.1 / 1.8 | 6 | 4 | Missed |

`journal/decisions/scan-copies.md` derives those rooflines. Kudu's scan rates and latencies include its Java client
and the pipe to it.

| Latency, p50 / p99 in ms | Nyala | Kudu | Kudu with `--fsync` | Kudu † | Target | Result |
|---|---|---|---|---|---|---|
| `small-writes` | 1.22 / 1.98; 1.14 / 1.92; 1.12 / 1.97; 1.12 / 1.95 | 3.0 / 6.1 | 3.6 / 7.2 | 2.4 / 8.3 | 1.2 / 4 | Met, except one run's p50 |
| `point-reads` | 0.40 / 0.94; 0.40 / 0.99; 0.44 / 1.06 | 1.6 / 4.5 | | 0.52 / 1.03 | 0.25 / 0.5 | Missed |

In that release a linearizable read needed two TCP round trips, of 0.087 ms each between idle cores. Kudu's `point-reads`
had 200,000 rows instead of 1,000,000.

| `freight` for 10 s | Nyala | Target | Result |
|---|---|---|---|
| Write p99 with and without the analysts | 44 and 25 ms | At most 2x | Met |
| The analysts' scan, p50 and p99 | 34 and 130 ms | | |

### Overload

`bench/sample_periods.py bench/workloads/dense/overload.toml --cores 1 --directory /dev/shm`, at `ab4141b`:
3 servers with one core and 256 MiB each, 440 tablets, 200 small clients, 15 s. No small write, point read
or scan failed, and no election started.

| Load | Completed rows/s | Failed batches | Peak memory of a server |
|---|---|---|---|
| Closed loop | 195,000; 206,000; 205,000 | 0 | At most 218 MiB in the last two runs |
| Three times that rate | 229,000; 230,000; 236,000 | 37 to 42% | 228 to 231 MiB |
| 409,000 rows/s, with 64 MiB | 120,000 | 52% | 65 MiB |

### Python client

Python's speed as a share of the C++ client's, from `python/timing/compare_clients.py`: medians of three
alternating runs, with the data in `/dev/shm`, on a busy machine. A get reads at most 100,000 keys.

| Rows | Columns | Writes | Scan | Ordered scan | Get |
|---|---|---|---|---|---|
| 1 | 2 | 70 to 75% | 71% | 72% | 75% |
| 1 | 30 | 68 to 74% | 64% | 62% | 80% |
| 10,000,000 | 2 | 98 to 107% | 98% | 91% | 82% |
| 10,000,000 | 30 | 96 to 116% | 147% | 107% | 78% |

### Sustained load

Each of these ran on one 8-core machine, with the generator.

| Run | Result |
|---|---|
| `false-elections`: 10 minutes at 200,000 rows/s | No election or suspicion. Write p50 and p99 18 and 170 ms. |
| The same at 400,000 rows/s | About 380,000 rows/s for 4 minutes, until the 24 GB disk was full; not verified. No server was suspected of silence, and one port was once taken for blocked. |
| `sustained` at `c429c0e`: 15 minutes at 50,000 rows/s, on 3 servers with 128 MiB that store 25 times that | Throughput was level. Write p99 rose from 27 ms to 77 ms in the first half, while the tables filled, and then stayed at 75 to 84 ms. CPU per row rose by 22%. |
| Its resources, for one server | Peak memory 102 MiB. At most 793 MiB of log and 558 files. Space amplification 1.5 to 1.6; write amplification 2.5. |

A key that was overwritten a million times is read and incremented within 4% of the time of any other.
Key filters take 6.2 MB for each stored GB that is read by key, and are evictable. What is not evictable
comes to about 36 MB for 400 GB and 324 MB for 10 TB; `journal/decisions/sustained-ingest.md` derives that.

## Not measured

- `wide` at the highest load that its machines hold.
- `larger-than-memory` and the Python client's rates on an idle machine.
- A verified run of more than 90 s at 400,000 rows/s on one machine.
- Leader changes over 10 minutes at peak load, and the rates of whole Flink and Spark jobs.
- Kudu with fsync in the fault workloads, and its scans of 4,000 tablets.

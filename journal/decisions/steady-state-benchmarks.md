# Measuring the steady state

Nearly every published figure was a burst of 8 to 30 s into empty tables that fit the page cache. Prototype scripts
showed that the same silent loss cost 0.08 s after 5 s of ingest, and 0.75 to 18 s after 3 minutes.

## Rolling ranges for several generators

| Option | Verdict |
|---|---|
| Advance each writer's range by its row count, as `rows_per_range` does | The counts are random walks. By calculation, 45 writers drift 120 s apart each way in an hour, which is six ranges of 20 s. |
| The cluster's own rolling ranges | They follow the wall clock, and a row must be a function of its key and the seed. |
| Exchange the writers' progress | Shards on several machines have no channel. |
| **Follow the run's clock, and skip row indexes at each roll** | Chosen. It needs no messages, and a key still determines its range. |

The first version fixed two future ranges. With ranges of 1 s, writes then failed after a silent loss, because the
alteration came too late. `future_range_count` is now a field.

At 15,000 rows/s with ranges of 10 s, for 8 minutes and through a loss, segments stayed between 1.0 and 1.3 GB after the first
minute. `steady/hour` has not been run. In both full-size runs of `rolling-loss`, segments levelled at 21 to 22 GB, but the
files still grew during the slow repair, to 38 and 41 GB.

## Baseline: the servers of `c7b0edb`

docs/performance.md has the figures. The generator was that commit's client with only the benchmark's changes. These are the runs in
their order, with the seconds for which the virtual CPUs waited for their host; the machine ran nothing else.

| Runs | Waited | Outage in s | Repair in s |
|---|---|---|---|
| `dense/silent-loss`, `proxy` for 6 s, `steady/silent-loss` | 3 | 0.47, 1.33 | 9.4, 17.0 |
| `steady/rolling-loss` | 2,065 | 21.8, and requests failed | Over 85 |
| The same three | 328 | 11.4, 2.72 | Over 25, 19.0 |
| `steady/updates-loss` | 15 | 0.97, but requests failed before the fault | 15.0 |
| The same three | 13 | 0.14, 3.64 | 3.8, 17.6 |
| `steady/rolling-loss`, after the two changes below | 515 | 9.04 | 68.7 |
| `steady/updates-loss`, likewise | 58 | 2.29 | 19.1 |

## What failed

- In both runs with failed requests, thousands of gets expired before they were sent. One thread runs all small clients of a process,
  and each wrote through a `Writer`, which blocks for back pressure. They now use `Table::WriteAsync`. That cause
  was read from the code, not isolated in a run. No request failed in the two later runs.
- `updates-loss` first started right after its preload of 30 million rows. Compaction wrote 12 GB in the next 40 s, and
  writes timed out after 30 s. That is a real weakness after a bulk load, and `--set idle_duration=0` selects that case.
  The file now waits 45 s, since it is meant to measure the steady state.
- The prototypes' probe left pending requests out of its percentiles, and only printed a wrong answer. In
  `bench/storage`, a pending request counts with its latency so far, and a wrong answer fails the run.
- The full-size results of the new `dense_overwrites.py` and `large_tablet.py` were lost behind a traceback of the probe's
  process at its exit, and `overload.py` was stopped for lack of time. Their published figures are the prototypes'.
- The cgroup v2 code has run only against plain directories: the machines bind the memory controller to v1.

## The simulator

Its disk had a cost per operation and byte, but no cache, and no seed failed for being slow. The page cache is an option, because
as a default it would change the run of every recorded seed. Seeds 1 to 100 pass with `--page-cache-kib 64`. With `--faults none
--page-cache-kib 64 --max-write-latency-ms 5000`, seeds 1 to 12 pass; with `--disk-kib-per-second 64` as well, 14 of 20 fail. A limit of 1 s
was the first guess, and already failed on the default disk. The simulated tables are tiny, so these stalls have not been shown
to share a cause with those of `steady`.

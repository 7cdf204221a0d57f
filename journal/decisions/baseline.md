# The baseline

The tag `baseline` (`fdd2dd9`, also in `bench/BASELINE`) is the first commit on which the main job
was run end to end and passed.

All figures are single runs on a 32-core virtual machine that was **shared with builds and tests**
(load average 45 to 100, log syncs of about 5 ms). Counts and correctness hold; times are upper
bounds. For a comparison, run the baseline again beside the later version.

## At the baseline

`dense` shape, with 2,000 small clients and 8 analysts, and `--set writers.rows_per_second=100000`
except for the last row. No request failed, no answer was wrong, every row was read back, and the
replicas' checksums matched.

| Workload | Longest write outage | Recovery | Rows per server CPU-second | Rows verified |
|---|---|---|---|---|
| `kill` | 0.143 s | 2,000 replicas replaced 0.68 s after the 5 s delay | 34,900 | 1,752,578 |
| `master-kill` | 0.124 s, the worst of all tablets | A new master answers after 0.15 s | 39,700 | 1,703,994 |
| `full-restart` | 3.05 s | 2.7 s under load; 1.85 s without | 42,100 | 1,533,058, twice |
| `larger-than-memory` | | | 21,100, at 92,000 rows/s | 8,772,984, twice |

Creating 4,000 tablets took 0.12 s. Peak RSS was 118 MiB under a 64 MiB limit.

## Within minutes of the baseline

These were not run on the tagged commit itself.

| Commit | Workload | Result |
|---|---|---|
| Earlier | `freight` at 400,000 rows/s | 394,000 rows/s, 55,100 per CPU-second, write p99 455 ms. The event loop that was sampled used a whole core. |
| Earlier | `silent-loss`, `pause` at 100,000 rows/s | Outages of 0.45 and 0.48 s. After the pause: no copy, no master lookup, caught up in 4.8 s. |
| Earlier | `upsert-scattered`, two runs | 304,000 and 323,000 rows/s; 63,800 and 59,900 per CPU-second |
| Later | `upsert-batched`, `upsert-24-tablets`, bursts of 3 to 4 s | 613,000 and 607,000 rows/s; 110,000 and 123,000 per CPU-second |
| Later | `scan-flushed`, `scan-in-memory` | 280 and 152 million rows/s; 99 and 19.7 million per CPU-second |
| Later | `idle` | 0.31% of a core, 11 MiB, 1 thread and 23 descriptors per server |

## What failed

- **`kill` at the full 400,000 rows/s**, shortly before the baseline. No write failed and no row was
  wrong, but five saturated event loops could not hold the load: write p50 rose to 3 s, and 1,950
  tablets were still unhealthy after 40 s. `malloc` and `free` were 23% of the loop, `sendmsg` 16%.
- **`larger-than-memory` as an open loop at 100,000 rows/s.** The log was capped at the memory limit,
  about 2 s of writes, so lagging followers got 1,215 copies with no fault, and 46 writes timed out.
  The cap got a floor of 1 GiB after the baseline.
- **A repair time of 0.03 s**, in the first run, was an artefact: the master counted the delay from
  the last heartbeat, up to 0.5 s before the death. It now counts from when the next one was due.

# The cost of the correctness fixes

Release 0.3.0 (`a47d63b`) and 0.4.0 (at `3c800e4`) ran alternately, three times each, on one virtual machine with 32 AMD EPYC
cores. The last two sections have later commits. Each run was:

```
make package
run() { .venv/bin/nyala bench run bench/workloads/dense/$1.toml --set $2 --output out/$1; rm -rf out/$1; sync; }
run small-writes duration=8
run point-reads duration=8
run scan-flushed duration=5
run silent-loss recovery_timeout=30
```

## Every run

All 24 runs passed. The latency of `small-writes`
was not recorded: the script printed `latency.all.small_write`, but that workload uses writers, which report `latency.all.write`.

| Runs 1; 2; 3 | 0.3.0 | 0.4.0 |
|---|---|---|
| Wait of the virtual CPUs for the host, in s | 6.0; 0.6; 1.0 | 0.9; 1.6; 8.1 |
| `small-writes`: server CPU, in s | 11.4; 11.2; 12.0 | 11.8; 12.5; 11.8 |
| Its log syncs | 43,248; 43,400; 42,606 | 42,897; 42,189; 42,542 |
| Its synced log, in MB | 26.4; 26.4; 26.4 | 176.3; 173.4; 174.9 |
| Its mean log sync, in ms | 0.39; 0.39; 0.42 | 0.41; 0.45; 0.43 |
| `point-reads`: p50 / p99, in ms | 0.34 / 0.98; 0.35 / 0.99; 0.39 / 1.07 | 0.31 / 0.88; 0.36 / 1.07; 0.36 / 1.07 |
| Its server CPU, in s | 4.25; 4.35; 4.67 | 3.76; 4.14; 4.08 |
| `scan-flushed`: million rows/s | 962; 1,025; 1,011 | 998; 1,001; 934 |
| Its million rows per CPU-second | 122; 122; 131 | 125; 125; 120 |
| `silent-loss`: write outage, in s | 0.135; 0.058; 0.087 | 0.059; 0.060; 0.063 |
| Its repair, in s | 4.2; 3.2; 2.7 | 2.7; 2.7; 3.2 |
| Its write p50 / p99 before the fault, in ms | 7.9 / 30; 6.7 / 31; 7.8 / 26 | 7.1 / 23; 7.4 / 24; 8.4 / 32 |
| The same in the repair | 24 / 166; 21 / 70; 21 / 78 | 20 / 65; 21 / 68; 22 / 68 |
| Its get p50 / p99 before the fault, in ms | 1.06 / 9.9; 0.90 / 9.6; 0.98 / 9.0 | 1.23 / 10.0; 1.26 / 9.6; 1.30 / 13.1 |
| The same during the fault | 1.9 / 40; 1.9 / 19; 1.7 / 18 | 4.9 / 37; 4.7 / 35; 4.5 / 35 |
| Its scan p50 / p99 before the fault, in ms | 17 / 40; 16 / 39; 17 / 50 | 15 / 39; 17 / 40; 20 / 57 |
| Its checksum mismatches | 0; 0; 0 | 0; 0; 0 |

## Which fix plausibly costs what

No fix was measured alone.

| Fix | Observation |
|---|---|
| [Padded log syncs](../bugs/garbled-sector-loses-write.md) | A sync of `small-writes` holds 4,111 bytes instead of 611, so the log grows 6.6 times as fast. The mean sync takes 9% longer and the servers use 4% more CPU, but both ranges overlap. |
| [Gets wait for both followers](../bugs/restored-copy-gives-stale-gets.md) | No cost is visible at a low load. Beside heavy writes, the median get takes 0.28 ms (28%) longer. While a replica is missing, when a get also asks the witnesses, it takes 2.5 times as long. |
| [Fenced scans](../bugs/snapshot-timestamp-not-fenced.md) | The median latency of scans is unchanged, with and without writes. |

## An earlier attempt on a contended host

The first attempt, with 0.4.0 at `1645580`, also ran `freight` and `upsert-scattered`. The host became short of CPU after the
first pair of runs: the virtual CPUs waited 948 to 1,916 s in each later run. This file's history has all figures.

- **The first pair** suggested that gets and scans cost 47% and 20% more CPU, and small writes 41% more. None of that repeated.
  It is the only figure for the latency of `small-writes`: p50 / p99 of 1.98 / 5.6 ms, beside 1.09 / 2.2 ms for 0.3.0. That is
  suspect for the same reason. `freight` and `upsert-scattered` showed no cost, except 3% more log under `freight`.
- **Failed runs.** In the four contended runs of `silent-loss`, two of each release, some tablets did not recover within 30 s.
  In one of 0.4.0, the final cluster check with checksums also failed. Its findings were not kept, so it remains unknown whether
  the repair was still unfinished or checksums differed. The runs above did not reproduce it, but their repairs all finished.
  No run reported a failed request, a wrong answer or a lost row.

## After the fixes to outages, space and clients

The same four workloads ran alternately, three times each, with `a47d63b` and `4901a45`. All 24 runs passed. No fix was measured alone.

| Runs 1; 2; 3 | 0.3.0 | 0.4.0 |
|---|---|---|
| Wait of the virtual CPUs for the host, in s | 11.4; 8.6; 11.2 | 11.6; 0.7; 14.6 |
| `small-writes`: p50 / p99, in ms | 1.22 / 2.37; 1.20 / 2.40; 1.09 / 2.24 | 1.25 / 2.56; 1.31 / 2.56; 1.41 / 2.85 |
| Its server CPU, in s | 12.2; 12.1; 11.3 | 12.7; 13.0; 13.7 |
| `point-reads`: p50 / p99, in ms | 0.32 / 0.89; 0.37 / 1.07; 0.36 / 1.02 | 0.39 / 1.18; 0.35 / 1.09; 0.46 / 1.41 |
| `scan-flushed`: million rows/s | 955; 965; 960 | 974; 1,030; 953 |
| `silent-loss`: server CPU, in s | 143; 128; 125 | 173; 118; 156 |
| Its write outage, in s | 0.51; 0.10; 0.15 | 0.18; 0.12; 0.10 |
| Its repair, in s | 4.8; 3.7; 3.2 | 6.9; 2.7; 5.3 |
| Its write p50 before the fault, in ms | 9.0; 8.8; 10.8 | 11.0; 7.2; 9.5 |
| Its get p50 before the fault, in ms | 1.30; 1.23; 1.41 | 2.27; 1.18; 1.55 |
| The same during the fault | 3.4; 2.4; 2.7 | 10.1; 4.5; 8.3 |

By the medians, small writes take 9% longer and 7% more CPU, and scans are unchanged. `silent-loss` takes 21% more CPU, its repair 42%
longer, and its gets during the fault three times as long. The host's contention confounds these: the one run of 0.4.0 on an
uncontended host was the fastest of all six, except for gets during the fault. The two contended runs suggest that 0.4.0 suffers more from
a shortage of CPU than 0.3.0.

## At the release

The same again, with `a47d63b` and `abf8e37`. All 24 runs passed, and `silent-loss` carried 407,000 to 409,000 rows/s in each.
[earlier-measurements.md](earlier-measurements.md#release-040-beside-030) has the medians.

| Runs 1; 2; 3 | 0.3.0 | 0.4.0 |
|---|---|---|
| Wait of the virtual CPUs for the host, in s | 0.9; 0.9; 1.2 | 2.0; 19.7; 2.3 |
| `small-writes`: p50 / p99, in ms | 1.18 / 2.34; 1.20 / 2.34; 1.23 / 2.43 | 1.09 / 2.21; 1.34 / 2.78; 1.18 / 2.43 |
| Its server CPU, in s | 12.0; 12.2; 12.4 | 11.7; 13.4; 12.2 |
| `point-reads`: p50 / p99, in ms | 0.32 / 0.91; 0.32 / 0.91; 0.32 / 0.86 | 0.36 / 1.04; 0.39 / 1.22; 0.34 / 1.09 |
| `scan-flushed`: million rows/s | 985; 1,013; 1,010 | 1,003; 925; 967 |
| `silent-loss`: server CPU, in s | 130; 113; 120 | 119; 125; 137 |
| Its write outage, in s | 0.174; 0.079; 0.089 | 0.065; 0.086; 0.077 |
| Its repair, in s | 4.2; 2.7; 3.2 | 2.2; 2.7; 4.3 |
| Its write p50 before the fault, in ms | 7.5; 7.5; 9.2 | 8.6; 10.1; 8.6 |
| Its get p50 before the fault, in ms | 0.98; 0.98; 1.17 | 1.55; 1.73; 1.41 |
| The same during the fault | 2.0; 2.0; 2.3 | 4.5; 6.6; 5.6 |

Only gets differ by more than the ranges: 12% at a low load, 58% beside heavy writes, and 2.8 times while a replica is missing. So the
slower small writes and repair of the previous section were probably the host's contention. The first measurement showed no cost for gets
at a low load; which later fix added it is unknown.

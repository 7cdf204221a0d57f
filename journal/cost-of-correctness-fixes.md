# The cost of the correctness fixes

Release 0.3.0 (`a47d63b`) and 0.4.0 (at `1645580`) ran alternately, three times each, on one virtual machine: 32 AMD EPYC
cores, 125 GiB, Linux 6.18. Later commits were not measured, among them further changes of the witness rules. Each run was:

```
make package
run() { .venv/bin/nyala bench run bench/workloads/dense/$1.toml "${@:2}" --output out/$1; rm -rf out/$1; sync; }
run small-writes --set duration=10
run point-reads --set duration=10
run scan-flushed --set duration=5
run freight
run silent-loss --set recovery_timeout=30
run upsert-scattered --set duration=8
```

## Every run

**Only the first pair can be compared.** The host became short of CPU during the second run of 0.3.0, by its figures after
`freight`, and stayed so. The medians therefore describe the host. The measurement was not repeated, for lack of time.

| Runs 1; 2; 3 | 0.3.0 | 0.4.0 |
|---|---|---|
| Wait of the virtual CPUs for the host, in s | 15; 948; 1,916 | 2; 1,765; 1,678 |
| `small-writes`: p50, in ms | 1.09; 1.09; 10.1 | 1.98; 13.1; 11.1 |
| Its p99, in ms | 2.18; 2.21; 35.3 | 5.63; 56.8; 45.1 |
| Its server CPU, in s | 14.3; 14.3; 18.2 | 20.2; 18.1; 17.8 |
| Its log syncs | 53,511; 53,385; 20,180 | 45,197; 16,552; 18,645 |
| Its synced log, in MB | 32.9; 32.9; 31.4 | 185.8; 75.6; 82.6 |
| Its elections | 0; 0; 387 | 0; 0; 221 |
| `point-reads`: p50, in ms | 0.32; 0.31; 1.87 | 0.49; 3.04; 2.03 |
| Its p99, in ms | 0.90; 0.88; 13.4 | 2.78; 18.4; 14.1 |
| Its server CPU, in s | 4.99; 4.89; 8.98 | 7.35; 9.99; 8.29 |
| `scan-flushed`: million rows/s | 929; 1,009; 305 | 942; 292; 414 |
| Its million rows per CPU-second | 128; 131; 110 | 107; 108; 120 |
| Its p50, in ms | 52; 47; 158 | 50; 160; 114 |
| Its requests per scan | 30.0; 30.0; 30.3 | 30.1; 30.4; 30.3 |
| `freight`: thousand rows per CPU-second | 57.7; 61.4; 58.7 | 62.9; 64.9; 69.7 |
| Its write p50 / p99, in ms | 9.5 / 103; 10.2 / 79; 223 / 967 | 7.6 / 42; 487 / 1,376; 631 / 2,753 |
| Its get p50 / p99, in ms | 1.17 / 31; 1.39 / 23; 48 / 319 | 1.17 / 13; 152 / 614; 180 / 664 |
| Its scan p50 / p99, in ms | 36 / 174; 35 / 154; 410 / 1,802 | 34 / 54; 1,507 / 5,898; 2,654 / 6,488 |
| Its requests per scan | 26.1; 25.9; 28.2 | 25.0; 28.3; 28.3 |
| Its synced log, in MB | 5,433; 5,443; 5,303 | 5,589; 5,220; 5,347 |
| `silent-loss`: verdict | Passed; failed; failed | Passed; failed; failed |
| Its write outage, in s | 0.103; 8.3; 13.6 | 0.074; 3.8; 3.3 |
| Its repair, in s | 2.16; unfinished; unfinished | 2.19; unfinished; unfinished |
| Its write p50 / p99 before the fault, in ms | 6.5 / 21; 114 / 406; 223 / 1,229 | 6.7 / 24; 100 / 336; 442 / 1,573 |
| The same in the repair | 15 / 52; 975 / 12,976; 3,375 / 18,350 | 17 / 62; 1,040 / 3,637; 868 / 3,244 |
| Its get p99 during the fault, in ms | 14; 729; 1,753 | 28; 2,163; 2,359 |
| `upsert-scattered`: thousand rows/s | 702; 317; 339 | 761; 453; 411 |
| Its thousand rows per CPU-second | 68.9; 57.2; 58.3 | 73.0; 64.3; 64.8 |
| Its p50 / p99, in ms | 178 / 291; 385 / 582; 369 / 623 | 170 / 229; 279 / 410; 303 / 512 |

**Failed runs.** In four runs of `silent-loss`, some tablets did not recover within 30 s. In the second run of 0.4.0, the final
cluster check with checksums also failed. Its findings were not kept, so it is not known whether the repair was still unfinished
or checksums differed. The other 32 runs passed. None of the 36 reported a failed request, a wrong answer or a lost row.

## Which fix plausibly costs what

No fix was measured alone.

| Fix | Observation |
|---|---|
| [Padded log syncs](garbled-sector-loses-write.md) | A sync of `small-writes` holds 4,110 bytes instead of 615, so the log grows 5.6 times as fast. Under `freight` it grows 3% faster. The padding is also the first suspect for the 0.9 ms and 41% more CPU of small writes, but on the contended host their CPU time was equal. |
| [Gets wait for both followers](restored-copy-gives-stale-gets.md) | 0.16 ms more at the median, three times the p99 and 47% more CPU at a low load. Twice the p99 while a replica is missing, when a get also asks the witnesses. Under `freight` the median did not move, except on the contended host, where gets were slower than in 0.3.0, as were writes and scans. |
| [Fenced scans](snapshot-timestamp-not-fenced.md) | No cost in latency or requests is visible. `scan-flushed` has no writes, so the fence does not explain its 16% fewer rows per CPU-second. |

The first three workloads all used more CPU in the first run of 0.4.0, and the last three did not as a rule. A slow minute of the
machine may therefore account for a part of the cost of small writes, gets and scans.

# The pause that does not recover may be a sustained-load limit

Open. `dense/pause` at 400,000 rows/s on an idle 32-core machine, with `recovery_timeout=30`. No run
reported a wrong answer; the last one's final scan was cut off by the driver's time limit.

| Commit | Catch-up | Slowest probe write | Mean log sync | Compaction, MiB | Elections |
|---|---|---|---|---|---|
| `c013b59`, unpaced | Not within 30 s | 10.1 s | 3.7 ms | 6,948 | 2,671 |
| | 3.0 s | 0.41 s | 1.5 ms | 3,372 | 1,487 |
| | 8.8 s | 2.6 s | 2.4 ms | 5,394 | 1,680 |
| `6978cc6`, paced | 3.9 s | 1.2 s | 1.6 ms | 3,713 | 1,668 |
| | Not within 30 s | 5.8 s | 4.8 ms | 11,676 | 2,109 |
| | Not within 30 s | No report | | | |

So these runs show no gain from pacing the catch-up.

**First guess:** the catch-up saturates the survivors. But the victim resumes 23 s into the run, and
no other workload at this load lasted much beyond 30 s. As a control, `dense/freight` ran for 45 s
with no fault, once, at `bfa7ee6`. The slowest write of each 3 s, in ms:

```
104 70 66 68 99 40 58 54 170 238 7209 10224 10879 9830 7733 4850 1901
```

A healthy cluster therefore falls behind at 30 s too, with no election and no copy. A catch-up that
is not done by then competes with that backlog.

**Not known:** whether the limit is the one disk (0.73 GB/s of log, flush and compaction on average,
plus the prewriting of log files, against 1.3 GB/s from `dd`), admission waiting for compaction, or
the event loops. Next: repeat the control with the admission counters and the disk's utilization for
each second, and once with the data on tmpfs.

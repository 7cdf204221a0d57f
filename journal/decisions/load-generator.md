# How the load generator checks its answers

A run with one wrong answer has no result, so the generator must check 100 million rows, from several
machines, without slowing the load.

## State

| Option | Outcome |
|---|---|
| Record every operation and check the history | Rejected by reasoning: gigabytes per minute. The history test does this at low rates. |
| A checksum per table | Rejected by reasoning: it cannot name a row, allow for a failed write, or check a point read. |
| **Rows derived from (seed, owner, index, version), with one owner per key** | Chosen. Constant state per append-only writer, 16 bytes per overwritten key, and 1 bit per row in the final scan. |

One owner per key would normally flatten a Zipf distribution, with 19 equally hot keys in place of
one. So each writer owns every 19th rank and sends at a rate proportional to their weight. A test
compares the sum with the exact distribution.

CPU time per row, three runs on a shared machine:

| Step | ns |
|---|---|
| Generate an event | 84, 91, 96 |
| Generate a shipment, with the Zipf draw | 144, 141, 176 |
| Check a whole row | 150, 121, 89 |
| Check a scanned row, first version | 55, 59, 60 |
| The same, testing the predicate on the returned values and inlining the key's derivation | 30, 28, 28 |

The tests run the generator against an in-memory store with one of 12 defects each, and against a
real cluster in which three rows are changed afterwards.

What it cannot see: a write that is lost or applied twice and then overwritten, and, during the run,
staleness relative to another process's writers.

## Outage

Probing 667 tablets every 10 ms would add 67,000 rows/s. Instead a round of one row per tablet goes
out every 100 ms, and one more at the instant of the fault, timed from that instant. Only a fault
that another program injects is left with the 100 ms uncertainty.

Wrong guess: that the first health check after SIGKILL would show the fault. A Kudu server with 2,300
threads still looked alive, which gave a recovery time of 0.5 s. Recovery now counts only after the
fault has been seen.

## Faults without privileges

A frozen file system and firewall rules need root and change the machine. Stopping the log thread with
ptrace, and attaching a drop filter to the server's own sockets, affect only that child process. The
filter found a real gap at once: a server that nothing could reach, but whose own connections worked,
kept leading, with no election and a 16.5 s outage in a 15 s fault. A partition of one direction of
every connection still needs real machines and the `observe` action.

## Kudu

Its release has no C++ headers. A second generator in Java would have duplicated the timing and the
checks, so the C++ generator drives a small Java adapter through pipes.

Single runs of 1.17.1 without fsync, on a shared machine (load average 30 to 170), so only the CPU,
memory and correctness columns mean much. Nyala's figures are from other minutes on the same machine.

| Workload | Kudu | Nyala |
|---|---|---|
| `idle`, per server | 1.5 cores, 792 MiB, 4,040 descriptors; 2,142 threads with the tuned flag | 0.003 cores, 11 MiB, 23 descriptors, 1 thread |
| Create 4,000 tablets | 15 to 38 s | 0.11 to 0.58 s |
| `upsert-scattered` (Kudu with 2 writers) | 9,750 rows/s; 556 per CPU-second | 304,000; 63,800 |
| `scan-flushed`, rows per CPU-second | 35 million | 99 million |
| `scan-in-memory`, rows per CPU-second | 9.8 million | 19.7 million |
| `dense-light/pause`, outage | 21.5 s, and 13 stale reads | 0.48 s |
| `dense-light/kill`, outage and repair | Not obtained | 0.08 s and 0.63 s |
| `kill` with only 24 tablets, outage | 4.5 s | |

- The stale reads come from `READ_LATEST`, which Kudu does not promise to be linearizable.
- Resending after 2 s cut Kudu's outage in the pause to 9.2 s, but the final scan then found 96 old or
  inconsistent rows. Without resending it found none. The likely cause, not traced, is a first attempt
  that lands after its resend: a cost of the short timeout, and no evidence of a defect in the server.
- Doubling the attempt timeout from the first attempt was unfair: with 24 tablets it gave an outage of
  14.2 s, against 8.1 s with a constant one.
- Preloading 450,000 scattered rows with 2 s attempts became a retry storm (load average 700), so
  `dense-light` has no preload.
- The `dense-light/kill` run was stopped when the load average passed 400. 258 of 2,000 tablets were
  still unhealthy 140 s after the repair delay. It needs a quiet machine.

### On an idle machine

docs/performance.md has the figures. These runs gave none:

- `dense-light/silent-loss` never recovered within `recovery_timeout`. With a 60 s attempt timeout, over 11,000
  requests failed and 25 tablets remained after 120 s. With 2 s, 2,017 copies had started.
- Wrong guess: that the masters' 60 s `tserver_unresponsive_timeout_ms` held up that repair. With 5 s, all
  2,000 tablets were still unhealthy 50 s after the repair delay.
- `scan-full` completed no scan in a measured period of 5 s. The cause was not traced; the adapter holds
  each tablet's rows until it has all of them.

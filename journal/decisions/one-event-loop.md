# One event loop per server

**Problem.** The starting design has N loops per server, each owning its replicas. Servers with
different N then need either N x M connections per pair, or a hand-off between loops for every
message, and the frames and syncs that batch 2,000 replicas are split N ways.

**Options.**

| Option | Cost | Measured |
|---|---|---|
| N loops, one log and one set of connections each | Heartbeats, syncs and peers grow N-fold; batches shrink N-fold | No |
| N loops behind shared connections | Two cross-thread hand-offs per message, at about 34 us per wake-up | No |
| One loop; scans, flushes, compactions, copies and syncs on workers | One core bounds a server's consensus and memtable work | Yes, see docs/performance.md |

**Choice: one loop,** by arithmetic before any measurement. The hardest write target is 400,000
scattered rows/s on six servers: 200,000 one-row entries per server per second, or 5 us of loop time
per entry. The customer's 300 servers each see a fiftieth of that.

If a server ever needs more, the cheapest path is to run several `replication::Host` objects in one
process, each with its own identity, log and loop, in one failure domain. Nothing in the host is
global, so that needs no change to consensus.

## The loop became the limit

Under `dense/freight` at 400,000 rows/s each loop was 76% busy. That left too little for a repair or a
catch-up, and a server with eight cores used fewer than two for writes.

### Roofline

One server under that load, counted with `perf stat` and its metrics on a shared machine (2.6 GHz):

| Per second | Count | Per row and replica |
|---|---|---|
| Rows applied; log entries | 201,000; 48,000 | 4.2 rows per entry |
| System calls of the loop | 29,000: 5,900 `sendmsg`, 6,200 `recv`, 9,300 `epoll_wait`, 5,500 `epoll_ctl`, 1,000 `futex` | 0.14 |
| Wake-ups of all threads | 5,400 | 0.027 |
| Log syncs; logged bytes | 560; 59 MB | 0.003; 293 bytes |
| Loop time | 0.63 s | 3.1 us, or 8,100 cycles |

The work that grows with bytes, for one row of 444 bytes and all three replicas, without flushes. The
compression rate is from the profile. The other rates are assumed, for memory outside the cache.

| Work | Bytes | Rate | Time |
|---|---|---|---|
| 5 copies of the row (receive, encode, 3 memtables) and 12 of its logged form (3 log buffers, 3 file writes, 2 frames, 2 sends, 2 receives) | 5,700 | 10 GB/s | 0.57 us |
| Checksums of frames and logs | 2,500 | 20 GB/s | 0.13 us |
| One compression | 444 | 0.6 GB/s | 0.74 us |
| Three decompressions | 1,330 | 3 GB/s | 0.44 us |
| Total | | | 1.9 us, or 4,900 cycles: 530,000 rows per CPU-second |

`scaling/upsert-batched` on one core reaches 243,000 with its flushes and compactions, 46% of that.
`freight` reaches 61,000 to 71,000, because its entries are small. Its loop spends 13 us on an entry, and
no function has a tenth of that: they are system calls, and cache misses on 2,000 replicas.

### Options

| Option | Outcome |
|---|---|
| I/O loops that own the sockets | Not built. `recv` is 4 to 6% of the loop and `sendmsg` 14%. Reading elsewhere adds a wake-up to every request, and the failure detector would have to drain another thread's queue. |
| Only `sendmsg` on another thread | Kept. Reads and heartbeats stay on the loop, so the failure detector is unchanged. |
| Fork and join over tablets: decompression and insertion, and the leader's validation and compression | Kept. The loop takes part, and waits only for tasks that have started. No lock is added. |
| Followers keep compressed batches, and insert them when they are read | Rejected by reasoning: a new leader would decompress whole memtables on its loop, inside the outage. |
| Raft itself on several threads | Not built. It needs a thread-safe log, clock and outbox. It is the next step. |

### What each part gained

The development machine had a load average of 30 to 120, which moved the throughput by more than any
change did. So this table has thousands of rows per second of *loop* time, for `scaling/freight` on 4
cores in `/dev/shm`. The runs of a group alternated. Socket writes were offloaded from 50% utilization,
and the parallel steps at any utilization.

| Group | Variant | Runs |
|---|---|---|
| 1 | Nothing offloaded | 489; 560 |
| 1 | Socket writes only | 679; 572 |
| 1 | Parallel apply only | 695; 714 |
| 1 | Both | 707; 735 |
| 2 | Before | 648; 607; 644; 568 |
| 2 | Both | 790; 767 |
| 2 | Both, and parallel validation and compression | 726; 942; 845; 824 |

The gain of the socket writes alone, and that of the last step, are within the noise of these runs.
The profile is clearer: `sendmsg` was 14% of the loop, and the last step's work was then 30% of the rest.
With every core taken by other programs, the throughput did not rise: the loop waited for a core for 19
to 32% of the time instead of 5 to 12%.

On an idle machine, single runs with the first two parts:

| `scaling/upsert-batched`, cores per server | 1 | 2 | 4 | 8 | 8, nothing offloaded |
|---|---|---|---|---|---|
| Thousand rows/s | 749 | 1,124 | 1,555 | 1,669 | 1,287 |
| Thousand rows per CPU-second | 243 | 204 | 203 | 192 | 206 |
| Cores used | 1.03 | 1.83 | 2.55 | 2.90 | |

| `dense`, 400,000 rows/s | Offloading | None |
|---|---|---|
| `freight`: thousand rows per CPU-second | 52.3 | 61.2 |
| `freight`: write p50, p99 and p99.9, ms | 8.3, 39, 57 | 7.4, 28, 50 |
| `kill`, two runs: write p50 and p99.9 in the repair, ms | 20 and 104; 14.6 and 61 | 31 and 122; 23 and 97 |
| `kill`: thousand rows per CPU-second | 57.7; 62.7 | 67.4; 67.6 |
| `pause`: catch-up, s | 3.18 | 3.35; 3.49 (an earlier commit) |

### Offloading below saturation was a mistake

The guess was that a loop which is half busy already queues enough to pay for a wake-up. The table above
says otherwise: without a fault, offloading cost 15% of the rows per CPU-second, and the latency was no
better. It helped only in the repair. So everything now waits for 90% utilization over 20 ms. In one
`dense/freight` run on the shared machine, the offload threads then used 0.01 cores per server instead of
0.18. Two cores get no offload thread, since they are already 92% used; one was not tried there.

### Large writes have their own sender

Beside 8 full scans, the one sender was always behind, so the loop took its operations back and spent
36% of its time in `sendmsg`. Writes of 512 KiB now always go to a second sender, and are not taken back.

| 4 cores, 20,000 rows/s, 8 scans of all columns | Point reads, p50 and p99 in ms |
|---|---|
| Nothing offloaded | 21, 78 |
| One sender | 8.0, 37; 11.4, 41 |
| Two senders, alternating with the row above | 4.2, 21; 5.6, 32 |

### A false alarm under ThreadSanitizer

`make test-threads` hung in the test that signals a master as soon as it listens. The instrumented server
lost 34 of 120 such signals, 8 of 36 with `--offload-threads=0`, and none of 90 that came 0.3 s later. The
release build lost none of 600. The sanitizer defers signals, and probably drops one while a thread
starts. That target left the test out for a while.

The guess about threads was wrong. A ten-line program with one thread, whose handler writes to a pipe that
it polls with `epoll_wait`, lost 2 of 400 signals under GCC 12's sanitizer, and none without it. With a
`signalfd` in place of the handler it lost none of 400. Reading the code also showed a real loss: a signal
that came after a rejoin had stopped the loop was consumed by that loop's handler, and the server started
again. The runtime now blocks both signals and reads a `signalfd`, which fixes both
(`SignalDuringARestartReachesTheNextRuntime`), and the target runs the test again. The instrumented
master now lost none of 120 signals.

**Not solved.** A server uses about three cores for writes, however many it has. The loop keeps Raft,
retry records, the evaluation and compression of updates, socket reads, frame checksums, TLS, and the
copies into the log buffer and the frames. One hot tablet gains nothing from the parallel steps.

# Write rounds

**Problem.** A row of `proxy` cost 170 to 220 us of server CPU: 2.9 wake-ups, 2.5 frames and 0.5 syncs. The profile was flat.
[Frame pacing](frame-pacing.md) reacts only to delay, so it stays off on machines with idle cores.

| Option | Verdict |
|---|---|
| The whole loop reads, syncs and sends every 5 to 10 ms | An earlier prototype: 101 us. A write waits for 2.5 rounds, and gets and elections need a bypass. |
| Leaders withhold their entries from frames and syncs | Not built. Everything else that waits for the log would have to say that it is urgent. |
| **Requests wait before they are handled, and all servers release them at the same wall time** | Chosen. A write waits for half a round, so rounds can be long. Nothing else waits, and consensus is unchanged. |

**Which writes may wait.** A closed loop of 2 ms writes would lose nine tenths of its throughput. A server cannot tell it from an
open loop by rate. Nor can it by trial: one server of 300 barely slows such a client, so all would come to use rounds. The client
therefore marks a request if it is usually idle for 50 ms between writes. The price: a client that streams over 20 small writes a
second, or always has one in flight, gains nothing.

**Measured** with 18 servers on 8 cores at 24,000 rows/s for 6 s. Single runs on a shared machine, whose speed varied by a factor of 1.4
between runs, so the counts say more than the times.

| Step | CPU, us per row | Wake-ups | Frames | Syncs | Write p50, ms | Get p50, ms |
|---|---|---|---|---|---|---|
| Before | 171 | 2.89 | 2.51 | 0.49 | 8 | 1.8 |
| Prototype: rounds of 20 ms, merged partial responses, a longer wait for the third voter | 100 | 1.43 | 1.46 | 0.15 | 22 | 1.2 |
| Also no sync in the first 2 ms, and no frame pacing | 92 | 1.41 | 1.43 | 0.13 | 24 | 1.4 |
| Also rounds of 30 ms, and always 1.5 ms between wake-ups | 67 | 0.72 | 1.21 | 0.056 | 27 | 3.6 |
| **Chosen:** 25 ms, that sleep only in the first 6 ms, heartbeats and leader ticks on the same grid | 49.5 | 0.82 | 1.30 | 0.063 | 19 | 0.3 |
| Without the sleep | 65 | 1.14 | 1.29 | 0.073 | 17 | 0.3 |
| With 2.5 ms sleeps for 9 ms | 72 | 0.74 | 1.27 | 0.060 | 23 | 0.5 |

The 49.5 us was the best run; the same settings gave 70 to 71 us twenty minutes later. **The target of 50 us is missed.**
Three alternating pairs of one build:

| | CPU, us per row | Write p50, ms | Get p50, ms |
|---|---|---|---|
| `--write-round-interval=0s` | 138; 142; 129 | 2.4; 2.5; 2.1 | 0.5; 0.5; 0.4 |
| Default | 76; 81; 62 | 20; 22; 20 | 0.5; 0.5; 0.4 |

**What remains,** estimated from a profile: the wake-up for each arriving request (6 us, which clients that send on the grid would save),
heartbeats (6 us), and `epoll_ctl` after each read (2% of the profile, so persistent registration was not built). Frames are a third of the
rest. One copyset for each server would need 4 frames in a round instead of about 32, and so save an estimated 15 to 20 us. That was not measured
with rounds. Neither were wall clocks that differ, or real machines; [round-alignment.md](round-alignment.md) has both.

## Second attempt

The profile is flat: 58% is user time, with no class above 3%, `sendmsg` is 14% and the log thread 13%. Pairs marked "at once" ran as two
clusters on the same cores of a busy machine, which cancels its noise. The other host was quiet, but has costly wake-ups.

| Change | CPU, us per row | Counts per row | Verdict |
|---|---|---|---|
| [epoll without Asio](process-runtime.md), at once | 90.3 to 88.5 | System calls 9.1 to 6.7 | Kept |
| Transparent huge pages, at once | 82.8 to 80.0 | | Dropped: 10% more memory |
| Every request is deferrable, at once | 82.1 to 75.1 | Frames 1.32 to 1.13 | The bound for the next row |
| The mean idle time covers 16 writes instead of 4 | Not resolved | Undeferred requests from 5-22% to 2-3% | Kept |
| Quiet host: unchanged | 116; 94; 100 | Wake-ups 0.85, syncs 0.074 | |
| Steps of 3 ms for 9.5 ms | 92; 96; 95 | 0.70 and 0.058 | Dropped: write p50 from 21 to 24.3 ms |
| Always 2 ms between wake-ups | 84; 93; 94 | 0.65 and 0.063 | Dropped: get p50 of 4.2 ms |

A writer's gaps vary widely, so a mean of four often fell below 50 ms, and each such batch woke every server. The last row bounds what
clients that send on the grid could save, at about 7%. **The target is still missed.** Frames are at their floor of two for each peer and round, so only
fewer peers can lower them, at the cost in repair time that copysets have. That was not built.

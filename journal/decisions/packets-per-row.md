# Packets and syncs per row

**Problem.** In `customer`, a server leads 1,360 rows a second, nearly all for different tablets. It used 0.37 cores,
690 syncs and 1,080 witness calls a second. With tunnelled networks, each packet also costs the machine over 100 us.

## The roofline

A row is two appends and two acknowledgements, so a server sends 5,400 messages a second. They can share a frame
only with others for the same peer. With P peers and rounds T apart, a write waits about T, and the least cost is:

| | Per second | P = 32, T = 20 ms | P = 16, T = 20 ms | Per row |
|---|---|---|---|---|
| Frames | P / T | 1,600 | 800 | 0.59 |
| Responses to clients | One per request | 315 | 315 | 0.23 |
| Syncs | 1 / T | 50 | 50 | 0.04 |
| Witness calls | 10 | 10 | 10 | 0.01 |

Commit indexes and TCP's acknowledgements ride in those frames, as long as T is below the 40 ms of a delayed
acknowledgement. So the peer count is the lever that costs no latency. Its price is half as many sources for a repair.

## Measured

`starved/silent-loss` on 48 one-core machines and four generator machines. Single runs; medians of the servers. Each run
of fd4dc8a shared its machines with the rows below it. Only the last row was read back, and it passed. Runs with faults include the probe's 20,000 rows a second.

| Version | Batch p50 / p99, ms | Frames/s | Syncs/s | Witness calls/s | Cores | Outages, s |
|---|---|---|---|---|---|---|
| fd4dc8a | 68 / 188 | | 610 | | 0.20 | 0.79, 0.71, 0.84 |
| One sync per round, and a longer wait for the third voter | 199 / 1,032 | 1,860 | 196 | 260 | 0.19 | 2.05, 1.20, 1.51 |
| fd4dc8a | 71 / 190 | | 620 | | 0.19 | 0.76, 0.82, 0.78 |
| Also paced failovers and transfers, and [fewer steps](failover-steps.md) | 166 / 696 | 1,770 | 134 | 150 | 0.19 | 0.71, 0.98, 0.84 |
| The same with 16 peers | 90 / 541 | 1,610 | 205 | 148 | 0.20 | 0.66, 0.45, 0.65 |
| `0a9024c`, with a steeper pacer and fewer demotions, on other machines | 75 / 266 | 1,470 | 260 | 142 | 0.22 | 0.39, 0.50, 0.44 |

The last run's probe also took 0.77 s two seconds after its third fault, and up to 0.98 s with no fault. The remaining
witness calls probably come from demotions; see [stability-at-scale.md](stability-at-scale.md).

In `customer`, on two-core machines, a server now uses 0.31 cores, 2,900 frames, 790 syncs and 65 witness calls a
second. That is far from the roofline, because the pacer reacts only to delay, and those machines are half idle. Pacing
for CPU alone would trade about 15 ms of each write for it, and was not tried there.

## What failed

- **Sending witness requests and elections at once, past the pacer.** On saturated machines that is a feedback loop:
  delay causes witnessing, whose unbatched packets cause delay. All tablets had leaders only 300 to 670 ms after a
  suspicion. They now share extra rounds, and only for 200 ms after an election.
- **Sleeping 1 to 1.5 ms before each poll,** to share wake-ups. CPU stayed within 0.17 to 0.19 cores either way.
- **Fewer peers alone did not lower the CPU,** because the pacer then shortens its interval until the machine is saturated
  again. With 16 peers, a fixed 20 ms gave 1,130 to 1,190 frames and 0.18 to 0.20 cores, and 30 ms gave 990 frames and no less CPU. The
  interval now rises twice as steeply with the delay.
- **Heartbeats from a late tick went to every peer,** 270 packets a second on a starved machine. They now skip peers that
  have had a frame within the common timeout.

The profile is flat. The kernel has 56% of the process's samples, of which 18 points are context switches and 8 the first
touch of memory; no function of the product has 1%. So fewer frames alone are unlikely to reach 0.1 cores.

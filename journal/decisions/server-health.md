# Leadership follows health

**Problem.** A degraded server kept its 667 leaderships, and nearly every batch touches one of them. With 25%
packet loss on one of nine machines, the median batch took 445 ms instead of 15.

## Options
These were decided by reasoning, not built side by side.

| Question | Rejected | Chosen |
|---|---|---|
| Who decides | The master: a heartbeat takes 500 ms, and it cannot judge itself. The server: it cannot tell its own slowness from everyone's. | Peers compare their links, and two or three must agree. |
| What is measured | Probes: idle packets. One-way delay: it misses a slow loop. | The round trip of the frames that flow anyway |
| Against what | The other links alone: with two zones, each server is slow for half of its peers. | The link's own minimum, and then the other links |
| Statistic | A mean hides 5% loss. A peak fires on noise. | A leaky bucket of slow time |
| Who moves the leaderships | Only the leader: its TimeoutNow waits in the slow queue. | Its followers too |
| What a degraded server still does | Treating it as down: two degraded servers would block tablets. | It stores and votes. |

## Measured in the simulator
`GrayFailureTest`, one seed, before writes were witnessed. Write p99 from 1 s after the onset, and the longest write, in ms. Without a fault p99 is 5.7.

| Fault | Demotion and hedges | With early suspicion | With the pacer's bound, and no transfer to a suspect |
|---|---|---|---|
| 25% loss | 38, 525 | 35, 116 | 7.4, 106 |
| 5% loss | 13, 171 | 23, 217 | 6.3, 52 |
| 100 ms delay | 55, 319 | 49, 102 | 6.7, 50 |
| Delay that grows by 0.5 s per second | 61, 212 | 56, 399 | 6.7, 345 |
| Stops for 300 ms of 350 | 7.0, 275 | 7.1, 116 | 6.8, 51 |

## What was wrong
- **Demotion alone left p99 at ten times its normal value.** The frame pacer averaged the delay of all
  peers, so one late peer made every server pace all of its links. A sample now counts as at most twice the mean plus 1 ms.
- **The growing delay** took 345 to 417 ms because the balancer gave leaderships back before the master knew of the
  verdict. Peers now refuse those transfers too.
- **Takeover by a follower without a leader** fixed a 335 ms scan in a partial partition, but doubled the
  elections of an ordinary failover at a 45 ms round trip. Instead, any follower that still follows the degraded server
  campaigns after 60 ms.
- **A sync limit of 400 ms** demoted one of three equally slow disks in some seeds. It is 6 s, since a leader commits
  without its own sync.
- **One busy episode at the start of a repair demoted a server** in three of three `dense` runs, with a stall of
  167 to 262 ms. The silent victim's stale peak lowered the median. It is now left out, and a sample just above the
  threshold counts half. A quarter let the growing delay stall a write for 575 ms. Neither change was measured in `dense`.

## On real machines
`small/freight` with 200-row batches on nine four-core machines: three clusters, and one of fd4dc8a, at the same time.
Each fault lasted 20 s and hit another server. Write p99 from 1 s after the onset / longest write, in ms.

| Fault | Run 1 | Run 2 | Run 3 | fd4dc8a |
|---|---|---|---|---|
| None | 53 / 75 | 45 / 62 | 64 / 79 | 44 / 67 |
| Clients cannot reach it | 197 / 315 | 180 / 236 | 231 / 336 | 19,923 / 21,234 |
| 25% loss | 71 / 705 | 66 / 967 | 79 / 819 | 1,638 / 3,080 |
| 5% loss | 74 / 178 | 58 / 221 | 64 / 180 | 221 / 414 |
| 100 ms delay | 72 / 164 | 74 / 168 | 76 / 164 | 442 / 516 |
| 10 Mbit/s | 73 / 248 | 68 / 158 | 100 / 229 | 1,278 / 3,867 |
| Cut off from half of its peers | 18,350 / 21,234 | 47 / 193 | 1,491 / 3,867 | 143 / 1,229 |
| Stops for 300 ms of 350 | 69 / 158 | 53 / 101 | 211 / 524 | 336 / 541 |
| 20 disk operations per second | 86 / 143 | 58 / 147 | 69 / 199 | 2,654 / 3,604 |
| Pause of 8 s | 86 / 156 | 53 / 103 | 59 / 101 | 41 / 471 |

That build had a single takeover attempt, by the first voter. The first guess for the partial partition was that the
victim kept tablets that it could not commit without its witnesses, so any follower now repeats the takeover while the
verdict lasts. That left two causes.

## The partial partition
The victim V has lost most of its witnesses. A tablet has replicas on V, on a server C that is cut off from V, and on
a server R that reaches both.

1. **An election livelock.** R takes over just before V's last entry arrives, so V has the longest log. V answered
   R's vote request with a pre-vote, which R granted milliseconds before C's witnessed vote would have elected it.
   V's own election cannot finish without witnesses, and each retry of R repeated this with a longer backoff.
   A replica that avoids leadership now waits for its election timeout instead.
2. **A degraded R never took over,** and refused C's pre-votes while it heard from V. It now campaigns if there is a
   healthy voter, and hands over to it. In run 1 above, the previous fault's victim was still degraded at the onset.

The sweep was `GrayFailureTest` with 600 tablets, and a random victim and four random peers for each of 56 seeds.
With the test's 90 tablets, none of 20 seeds exceeded 209 ms. Seeds with a write over 300 ms / longest write in ms:

| Another server is degraded | Before | With 1 | With 1 and 2 |
|---|---|---|---|
| None | 10 / 481 | 9 / 481 | Unchanged in 32 seeds |
| One that V reaches | 32 / 1,508 | 31 / 824 | 4 / 402 |
| One that V does not reach | 1 / 3,185 | 0 / 213 | Unchanged in 32 seeds |

- In the two remaining slow seeds that were traced, the other servers had leaders after about 200 ms, so the rest is
  in the routing of requests. Hedging to an avoided voter when no healthy one is left helped some seeds and hurt others, and was dropped.
- Of 12 seeds each, dropping only what V sends took up to 489 ms. Dropping only what it receives took 337 to
  2,048 ms, probably because its peers still hear it and reach no verdict. That is open.

### On real machines, at 8cb55b5
The load and the machine sizes were as above, with three clusters at the same time. Nothing failed, and all answers
verified. Write p99 from 1 s after the onset / longest write, in ms.

| Fault | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| None | 63 / 93 | 69 / 116 | 75 / 99 |
| Cut off from half of its peers | 73 / 295 | 79 / 147 | 85 / 143 |
| Another server likewise, 12 s after that ended | 166 / 348 | 160 / 520 | 242 / 614 |
| A third, while a peer that it reaches is delayed by 40 ms | 3,572 / 5,505 | 1,589 / 3,703 | 2,982 / 4,784 |
| Silent loss of a server for 10 s | 110 / 176 | 65 / 137 | 172 / 242 |

Three of the six single partitions miss the target of 300 ms. After the silent loss, the longest get took 410 to 442 ms.

**The double fault still stalls writes for seconds, and the cause is not established.** In runs 1 and 2 the cut-off
peers had leaders within 0.7 s, and V replaced its witnesses after 4.4 and 3.7 s, so some tablets probably still waited
for V's witnesses. The sweep missed this: its degraded server had a verdict, but was no longer slow.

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

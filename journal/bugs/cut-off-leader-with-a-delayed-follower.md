# A cut-off leader with a delayed follower takes three elections

**Found by** the simulator. `GrayFailureTest.CutOffServerAndOneThatIsDelayedInBothDirections` skipped itself when a get took over 1 s. Of seeds 1 to 12,
it did with nine at 72bf648e, and with six or seven after the changes for [noisy machines](../decisions/noisy-machines.md).

**Cause,** from a trace of seed 4. The leader V is cut off from the healthy follower C. The other follower D has a round trip of 80 ms to everybody.

1. V learns its verdict before it suspects C, and hands over to C. That message is lost.
2. D still follows V, so it refuses C's pre-votes. Its own takeover waits for two of its response times, about 170 ms.
3. Just before that, V's election timeout ends, and D elects V again.
4. D then takes over from V, and hands over to C. Each election needs D's witnesses, and takes 200 to 300 ms.

**Tried,** on those 12 seeds. None was kept.

| Change | Longest get: mean, worst, in ms | Seeds over 1 s |
|---|---|---|
| None | 1,016; 1,382 | 6 |
| No pre-vote for a degraded candidate while a healthy quorum exists, with or without prompts to all voters | The same | 6 |
| Also pre-votes are granted while the leader is degraded | 1,143; 1,725 | 8 |
| Those grants and prompts, and D abandons V at the verdict | 1,032; 1,333 | 8 |
| All of these | Two seeds did not finish a get | 11 |
| D campaigns at the verdict if C reports V as unreachable | 948; 1,418 | 5 |
| A degraded follower always campaigns at the verdict | 779; 1,084 | 4 |

The last one would split the vote whenever C still hears V and campaigns too. Even then, two elections over the slow link remain.

## The fix

A later trace showed two more causes. C campaigned against the slow leader D with a shorter log, which only deposed D for a timeout. And D
handed over as soon as it had committed, so each request waited for both elections. Each row adds to the one above, on seeds 10 to 19.

| Change | Mean of the longest get, ms |
|---|---|
| None | 1,119 |
| A follower does not campaign against a slow leader whose vote it needs | 1,064 |
| A follower campaigns as soon as all other healthy voters report that they do not hear the leader | 839 |
| A slow one then leads for eight response times before it hands over | 567 |
| A new leader sends a follower's missing entries without a probe (not kept) | 562 |

The second change made it worse (1,247) without the first, and without a reaction to reports that arrive after the verdict. On seeds 1 to 48,
35 had a get of over 1 s before, and none has now; the longest takes 715 ms. The test no longer skips. Only the times at which elections start have
changed, so the Spin model, in which every step is optional, has not.

**Cost.** A slow server leads such tablets for up to eight of its response times. Each of their commits needs it anyway.

**What remains.** A get needs two of D's round trips, and an election three, so 300 ms is out of reach. A new client's scan takes up to 1.5 s.
If both faults begin together, D is elected or hands over to V before either verdict, and the longest request is unchanged at about 0.66 s.

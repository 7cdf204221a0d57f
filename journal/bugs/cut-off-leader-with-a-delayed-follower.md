# A cut-off leader with a delayed follower takes three elections

**Open.** `GrayFailureTest.CutOffServerAndOneThatIsDelayedInBothDirections` skips itself when a get takes over 1 s. Of seeds 1 to 12,
it did with nine at 72bf648e, and with six or seven since the changes for [noisy machines](../decisions/noisy-machines.md). Seed 2 now passes by chance.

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

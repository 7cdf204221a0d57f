# Elections stalled while one server was cut off and another was slow

Found by the model that measured gray failures on real machines; see [server-health.md](../decisions/server-health.md), which has
stalls of 2.4 to 6 s and no cause.

**Reproduction.** `GrayFailureTest`'s load on 600 tablets, with a random server cut off from four of its eight peers, and
40 ms of delay on another one. Of 24 seeds, 8 stalled a write for 1.1 to 2 s. The messages of the last tablet to recover
showed two causes.

1. A candidate with the shorter log ignored the pre-votes of the slow server, because that was overdue. The third voter was
   down, so only the slow server could win. It now ignores them only if it has a quorum without their sender.
2. A candidate had a majority that included the cut-off server, whose vote was never witnessed. It waited for three
   timeouts, although the third voter was reachable. In that case it now waits for one.

**Result.** With a third change, which is not kept, no request of those seeds took over 1 s. Without it, one took 1.25 s.
That change gave a slow server 750 ms to hand over a leadership that it had just won, and helped 3 of 36 seeds. Refusing the
pre-votes of degraded servers with equal logs helped one seed, and made twelve about 0.4 s slower.

**Left for [a later fix](cut-off-leader-with-a-delayed-follower.md).** With a delay of 40 ms in both directions, requests take 1.5 to 2.8 s. The cut-off server can still get a
vote that it cannot use, and the handover takes two elections through the slow server. Nothing was run on real machines.

**Tests.** The transcripts `overdue_longer_log_wins_without_another_quorum` and
`candidate_without_witnessed_votes_asks_another_voter`. **Cost.** An election can be repeated earlier while a voter's disk is slow.

# One short stall demotes a server

**Found by** a run on 300 machines, with 175 demotions in 170 s without a fault. Each moves about 667 leaderships away and back.

**Cause.** A stall counted as slow time twice, so 60 ms could meet the documented 100 ms. It counted fully where all machines stall. And on resuming, the server
and its followers acted on reports that it was unreachable, which are meant for a partial partition.

**Fix.** The suspicion is deducted from the round trip that spans it. A stall weighs less while the common timeout is raised. Reports of unreachability
start no verdict about a server that is silent here too, or has just resumed. [noisy-machines.md](../decisions/noisy-machines.md) has the gains and costs.

**Tests.** `StallReactionTest.StallOfLessThan100MillisecondsDemotesNobody` and `LongStallAmongStallingServersMovesNoIdleTablet`, and
`DegradationStatusTest.StallExplainsOnlyNewUnreachability`.

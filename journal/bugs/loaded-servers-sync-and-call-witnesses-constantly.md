# Loaded servers sync and call their witnesses constantly

**Found by** a benchmark on 300 machines, and again on 40 after write rounds had been added.

**How it showed.** For 3,800 applied rows a second, a server made about 670 syncs and 900 witness calls. Those calls were two thirds of all requests.

**Cause.** Write rounds depended on equal wall clocks and a fast network, so each peer's entries got their own sync. With a degraded or late peer, each sync
went to five witnesses, and each of those synced at once.

**Fix.** Rounds follow the masters' estimate of the time, and their sync waits in proportion to the peers' response time. A server with rounds asks only its fastest
quorum of witnesses, and deferrable records share the next sync. [round-alignment.md](../decisions/round-alignment.md) and [witness-calls.md](../decisions/witness-calls.md)
have the options, the costs and what is still missed.

**Protocol.** Frames have a new flag, and `WitnessRequest` a new field. Release 0.5.0 ignores both and sets neither, which means an immediate sync.

**Tests.** In `WriteRoundTest`: `RoundHasOneSyncDespiteClockSkewAndNetworkDelay`, `SlowFollowerCostsOneQuorumOfWitnessCallsPerRound`, `ShortPausesCauseFewWitnessCalls`
and `EntriesReplaceTheHeartbeatsAtTheStartOfARound`. `UrgentWritesDoNotWaitForSharedSyncs` guards the latency of other writes.

**A wrong guess:** that the calls were a reaction to suspicions. The real servers had almost none.

# A running client never found the masters that had replaced its own

**Found** by a review of the documents, and shown on real processes by an independent model tester.

**Symptom.** After all masters were replaced, `open_table()` gave `Unavailable`, and so did writes once the tablets had moved.

**Cause.** A client learned addresses only from redirects, and one with cached locations calls no master.

**Fix.** `MasterListTracker` asks one master for the members every 5 s. When that or a call fails, it asks all known masters and three tablet servers. The
listed addresses are used only after the configured ones have failed, since they may be aliases that the client cannot reach.

**Rejected, without a trial.** Asking only after a failure comes too late if the tablet servers were replaced too. A version in each write's response
costs bytes on the hot path, and misses idle clients.

**Tests.** `ClusterChoiceTest.IdleClientFollowsReplacedMasters` and `PausedClientLearnsReplacedMastersFromTabletServers`.

**Cost.** Each client keeps one connection to a master open.

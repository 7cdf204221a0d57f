# A server that reached only the masters counted as healthy

Found by a model that tested access and monitoring and wrote none of the code, with `isolated_server_reported_healthy`.

**Symptom.** Its tablets stayed at two current replicas. The page and the metrics said `healthy`, and nothing was replaced.

**Cause.** Leaders left unreachable voters to the master, which judged only by its own heartbeats.

**Fix.** Heartbeats list the peers that have been silent for 3 s. A voter that its tablet's leader cannot reach counts as
not live for that tablet, and is replaced after the repair delay, on a server that the leader does not list. The verdict
names the server at which most cut links end.

**Rejected.** Marking the whole server as silent needs a rule for which side of a partition is at fault. Each tablet's
leader has a majority, so its view needs none.

**Tests.** `PartialPartitionTest.ServerThatReachesOnlyTheMastersIsReportedAndReplaced` and
`LinkThatReturnsWithinTheRepairDelayCausesNoRepair`.

**Cost.** One cut link now moves replicas. A server lists only peers with which it shares a tablet, so the balancer keeps
trying a few moves to the emptied server, and each is cancelled after 20 s.

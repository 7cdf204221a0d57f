# The cluster check reported a leadership transfer as an outage

**Found by** a model that looked for the cause of chance failures of the benchmark's last check.

**Symptom.** While a fourth server joined three, without any fault, 17 of 547 calls of `check_cluster()` on busy cores gave
`unavailable` or `degraded`: "no leader", or "has not caught up with the leader". The manual promises `rebalancing`. A repair ends
with such transfers, so a single check after a healthy one could fail.

**Cause.** The survey of the servers is no snapshot, and it has no memory. It can fall between a leader's resignation and the
election, or between a new term or configuration and the voters' acknowledgements. Only clusters of over 48 servers were asked again.

**Fix.** At any size, a tablet is surveyed again every 200 ms for up to 2 s if it has no leader although a majority of its replicas
answers, or if a live voter is behind or lacks its replica. The leader master gives a new leader the same time.

**Cost.** A check takes up to 2 s longer while a replica really catches up, or while a majority elects no leader. A dead server or a
dropped tablet causes no delay.

**Rejected.** Repeating only while that clears some tablets, as for large clusters, gives a transfer 200 ms, and a move has three such steps.

**Second cause.** 1 of 512 checks was still `degraded`. A repeated survey also added the new replicas of the other tablets, so a leader
that had just been moved was compared with the earlier terms of its followers. It now ignores those tablets.

**Tests.** `ClusterCheckTest.MovesAndLeadershipTransfersAreOnlyRebalancing` and `ReplicaSurveyTest`.

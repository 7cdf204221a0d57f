# The verdict missed a lost witness quorum, and tablets without an intact replica

A model that reviewed the witnesses found the first. One that tested access and monitoring found the second, with
`corrupt_tablet_not_reported_unavailable`. Neither wrote any of the code.

**Symptom.** A server that could survive no further fault, or not finish its start, said so only in its own log. A tablet
whose replicas were all corrupt was "lagging" on the page, and gave no critical alert. `cluster check` called it degraded
with replication factor 1, and called a tablet with two corrupt followers unavailable although it serves.

**Cause.** Heartbeats had nothing on witnesses, and only the number of corrupt replicas.

**Fix.** They list the corrupt tablets, and the witnesses whose calls have failed for 5 s if the others are no quorum. The
latter is the new finding `missing_witnesses`. For both the master and the command, a tablet is unavailable if none of its
live replicas is intact. The finding also lists the voters for which a start waits because two witnesses are missing; two
simulator seeds showed that case after the first fix.

Reads of such a tablet ended as `Unavailable`. They are still retried, since another replica may be intact or the read
errors may end, but give `DataLoss` if the last attempt before the timeout found damage.

**Tests.** `PartialPartitionTest.ServerWithoutAWitnessQuorumIsNamedUntilItsWitnessesReturn` and
`TabletWhoseReplicasAreAllCorruptIsUnavailable`, `ServerWhoseStartWaitsForSilentPeersIsNamed` and `DataLossTest`. `test_unavailable_tablets_and_stuck_ddl` lists its findings exactly, so it
now expects the new one. **Cost.** Two fields in heartbeats, which are empty while all is well.

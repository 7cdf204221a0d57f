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

## A healthy cluster did not survive the next failure

Found by a model that wrote none of the code, with `replaced_witness_blocks_next_failover`. One of three tablet servers was wiped
and repaired. A second was killed within 1 s of the healthy verdict, and every tablet stopped.

**Cause.** The survivor still had the wiped server as a witness, so its quorums needed the killed one. An idle server notices the
loss after up to 2 s, and replaces the witness within 1 s more. The verdict ignored that, and likewise the first second after
`cluster init`, in which a server may have only two witnesses.

| Option | Result |
|---|---|
| Replace the witness sooner | Shortens the interval only |
| Waive the rule of the pair when one of it is lost | The pair could confirm a boot alone once an old disk of the wiped server returns. |
| Each server reports a pending change | It reports none until it has noticed the loss. |
| Each server reports its witnesses and how many servers it knows | Chosen. The verdict compares them with its own list of servers, so an outdated report is never healthy. |

The finding is `changing_witnesses`. `nyala cluster init` polls the verdict for up to 10 s.

**Cost.** With four machines, the verdict after the loss of one stays `rebalancing` for the minute in which the others keep it as
their third witness. A second failure in that minute does stop the tablets.

**Tests.** `MasterWitnessTest.HealthyVerdictAfterTheRepairOfAWipedServerSurvivesTheNextFailure` and
`VerdictAfterInitializationWaitsForTheChoiceOfWitnesses`.

## The verdict returned to `changing_witnesses`

**Symptom.** A benchmark's last check failed just after a healthy verdict. The guess was that the verdict had come too early.

**Cause.** The guess was wrong. Up to 10 s after a server returns, the others take it back in place of a master. They reported every
unfinished change, although four or five live witnesses on each side of it survive any one failure.

**Fix.** Such a change is no finding. Waiting for it instead would delay each verdict by up to 10 s, and add no tolerance of one failure.

**Test.** `MasterWitnessTest.HealthyVerdictAfterTheReturnOfAServerLasts`, which failed in 2 of its 16 seeds.

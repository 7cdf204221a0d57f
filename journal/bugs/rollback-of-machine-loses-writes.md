# Rollbacks that lost writes while a majority of the tablet survived

Reproduction: `rollback_of_machine_loses_writes`, in three modes. **Found by** a model that tested durability and wrote
none of the code, from the exceptions that the documents listed.

**How it showed.** C was down, A and B acknowledged rows, B was rolled back, and B and C started without A. They served
without the rows if one of B's witnesses was rolled back too, if one of four was emptied, or if B's disk was from 0.2.0.

**Cause.** A position quorum and a boot quorum may share a single witness, which had forgotten. The waiver for one of four
witnesses let them share none. A disk without witnesses chose new ones, which confirm anything.

## Fixes

| Case | Change | Test in `RollbackTest` |
|---|---|---|
| A witness shares the rollback | While a voter is silent, a boot needs all witnesses but one. Four of five share two with each position quorum. | `RollbackOfAServerAndOneOfItsFiveWitnessesLosesNothing` |
| One of four witnesses is emptied | The waiver is gone, so the other three confirm. | `RollbackOfAServerWithAWipedWitnessLosesNothing` |
| A quorum of witnesses is emptied, or `--lost-witnesses` names it | The first rule counts lost witnesses as missing, so all remaining voters check the disk. | `RollbackOfAServerWithAWipedQuorumOfWitnessesLosesNothing` |
| The disk names no witnesses | All voters check it before it may choose any. | `DiskThatNamesNoWitnessesWaitsForAllVoters` |
| One machine has several host names | Servers compare their kernels' boot IDs. `/etc/machine-id` is often equal on cloned machines, and differs between containers. | `WitnessSelectionTest.RecognizesAMachineUnderSeveralHostNames` |
| A memory image without a clock gap, whose log overtakes the witnessed position | A witness returns the highest witnessed offset that the boot has announced. The image's own cannot rise without answers. | `OldMemoryImageIsExposedWithoutAClockGapAfterItsLogHasOvertakenThePosition` |

Spin checks the first two, and finds the violation without each. A voter's check rests on the witnessed offsets that it has
heard and logs within 0.5 s, which the model lacks. So the third and fourth still miss a rollback of only the last moment.

The boot ID alone does not fix the reproduction, whose machines are loopback addresses under one kernel. A first version
waited for ever for a voter that had returned with an empty disk; another server at its address now counts as its loss.

**Cost.** A server that starts while two of its witnesses and any peer are down now waits for them, for
`nyala cluster recover`, or for `--lost-witnesses`. Before, two of five could be missing. So a site-wide power loss from which
two machines or one location do not return needs an operator. Running servers replace silent witnesses within seconds, so
failures that are further apart cost nothing. A 3-node cluster of containers now has the limits of three machines.

## What has no fix

- **More machines.** Let B and all witnesses that answer it be rolled back, while A is down. That is the state after a power
  loss at the time of the snapshots from which A does not return, and four or more machines must recover from that
  unattended. "All witnesses but one" is the strictest rule that this allows. With three or four witnesses, and one down
  during the write, a position has two, so A and one rolled-back witness suffice for the loss. The only complete rule, a
  restarted replica that waits for all other voters, stops a tablet in every restart during another outage.
- **A sole voter, or two replicas on the machine.** The rollback destroys a majority, so no rule keeps the write. Witnessed
  commits would only expose the loss, and would stop a table with replication factor 1 whenever its witnesses, in a small
  cluster the masters, are down. That was not built.
- **A memory image while half of the witnesses are down.** Of two or four witnesses, the image and the original can use disjoint
  halves. The image looks like a paused process, which must commit with the half that it had before.

**The simulator's seed 36** then met the price of the removed waiver: one of a server's four witnesses was a lost machine,
a second had rejoined under a new ID, and the server restarted. It waits for an operator, as the manual says, while the
simulator required it to start alone. That requirement was the waiver itself. The faults and all checks are unchanged;
in exactly this state the simulator now takes the operator's step after 30 s (`AssistBlockedStart`). A model that wrote none of
the code confirmed that the old requirement contradicts the tolerance of an emptied second machine. It found the first
version too lenient, since it also fired with two lost machines, a third silent witness or an answering pair, and found no
test that ran it. `RegressionTest.StartWithALostAndAReplacedWitnessOfFourNeedsTheOperator` now does.

## Review

A model that tested the change and wrote none of it found two outages that it had caused.

| Reproduction | Cause | Fix | Test |
|---|---|---|---|
| `restarted_server_never_gets_witnesses`: a sole master restarted, gained two more, and then needed all three | A server without witnesses completes its start unconfirmed, and then recorded no more checks. Each later voter kept it from choosing witnesses. | The voters' check ends with the start. The server could have chosen witnesses at that time. | `RollbackTest.ServerThatRestartedWithoutWitnessesChoosesThemAfterItHasGainedVoters` |
| `start_waits_for_drained_peers`: a server that was down while two others were drained and stopped never started | The wait for voters excused every kind of lost server but the drained one. | It excuses that kind too. | `RollbackTest.StartDoesNotWaitForVotersThatWereDrainedAndStopped` |
| The same with two removed masters | An inactive master does not learn the new configuration. | It asks the masters that have accepted its boot for their committed configuration. If that is later than its own, the check of its voters suffices. | `MasterWitnessTest.StartWaitsForTheRemainingMastersButNotForRemovedOnes` |

No witness quorum has changed: a removed master still counts as a missing witness.

## A leader's memory image reused indexes of its term

An image that resumed without a clock gap, before its followers had elected another leader, proposed a new entry at an index that
the original had committed. The followers took it for a duplicate and acknowledged it, so the replicas differed.

| Option | Result |
|---|---|
| A follower compares the timestamps of entries with one term and index | It has dropped the applied entries, and a probe names only a term. Reads stay stale. |
| A new term after each reconnection | Each reset of a connection elects leaders for all tablets that it carries. |
| The hello has the count of bytes received | The image writes to its dead socket, and overtakes the count. |
| The hello has the send time of the last frame with Raft messages | Chosen. It covers all tablets, reads and votes with one comparison. |

An image whose peer has received later frames cannot continue that TCP connection, so a hello precedes its next Raft message.
`SentFrameHistory` keeps the send times of the frames that the peer has not credited. A time that is later than the credited ones
and not among the others proves an image, and the server quarantines its data. A mere restart would be wrong: the image's log may
have overtaken the witnessed position by then. No frame that the process did send can fail the check. The cost is 16 bytes per
frame in flight.

`MemoryImageTest.LeaderDoesNotReuseAnIndexOfItsTerm` plays the original process. No real virtual machine was used.

**What has no fix.** Let the original send an entry to follower G alone, and let G be down when the image resumes. If no witness has
a later position, every running server is in the state that it has when G fails at the time of the snapshot, and there the leader
must go on. A G that has restarted has forgotten the send time too; logging it would add a record to every sync. Witnesses get a
position within 0.5 s, so both need an image that has forgotten no more than that, or than its last witnessed write.

# One foreign master decided the cluster of a client or an empty server

**Found** by an independent model tester, on real processes.

**Symptom.** One of three listed addresses belonged to another cluster. 38 of 60 acknowledged inserts went there, and 5 of 8 `table drop` commands
dropped its table. An empty tablet server or master joined it too, and a tablet server with its data did not exit.

**Cause.** `MasterClient`, `MasterReporter` and `ClusterInitializer` each adopted the first cluster ID that they heard. The check for
foreign masters ended with the first confirmation, and counted learned addresses too.

**Fix.** All three use `rpc::ClusterVote`. An empty tablet server's heartbeats register it nowhere until it has chosen. The check counts only `--masters`, and
lasts for a minute after the start.

| Rule | Verdict |
|---|---|
| The majority of those that answer before a timeout | Rejected without a run: the foreign master wins while the two others are down. |
| A plain majority of the list | Rejected likewise: it refuses the addresses of a group that was recovered with one master, and every new client waits for the second answer. |
| A majority, in which a master also votes for the silent addresses that it knows | Chosen. With a correct list, the first answer decides. |

**Tests.** `ClusterChoiceTest`, `ClusterVoteTest`.

**Cost.** One more round trip when an empty tablet server joins. A list in which most addresses are dead and unknown to the remaining master is now refused.

**Open.** A list in which all masters but a foreign *sole* master are empty looks like the extension of that master's group, and is taken as one.

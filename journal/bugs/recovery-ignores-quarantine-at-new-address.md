# A forced recovery ignored quarantined replicas at a new address

**Found by.** An independent model tester.

**Symptom.** One server was lost, one lagged, and the third had quarantined its data and restarted on another port. `nyala cluster recover` rebuilt from the lagging one without a word, and kept
100 of 1,000 acknowledged rows. Without that survivor it said that no replica was found.

**Cause.** The master looked for a lost member's quarantined data only at that member's last address.

**Fix.** Heartbeats list the former IDs in a server's quarantine, and the master asks that server. The address remains the rule for servers of 0.5.0, and where damage has destroyed the ID.
While a live server is still reading its quarantined logs, the request waits.

**Rejected.** Inspecting every quarantine would let the unreadable log of an unrelated server refuse all tablets.

**Test.** `SurvivorChoiceTest.QuarantinedReplicaCountsAtAnotherAddress`.

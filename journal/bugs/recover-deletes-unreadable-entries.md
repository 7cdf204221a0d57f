# A forced recovery deleted unreadable entries of a server that was not named

**Found by** a model that reviewed [the fix for unreadable checkpoints](recover-deletes-absent-replica.md) and wrote none of the code.

**Symptom.** Two blocks with entries that only the survivor had stayed unreadable for 30 s. `nyala cluster recover` rebuilt the tablet with
100 of 3,100 rows, and the survivor deleted its damaged log, so errors that ended later restored nothing.

**Cause.** The refusal covered only an absent replica. A truncated one was a candidate, and the new group's term made it count as caught up.

**Fix.** A truncated replica reports the last entry that it had. If its server's log has unreadable blocks, and the best candidate ends
before that entry, the command gives the same refusal. The refusal now also covers a previous survivor that is no member.

**Rejected.** Failing `ReadSalvagedEntries` without a timeout would block the server's intact tablets too. Refusing for every truncated
replica would require a quarantine although another candidate has the entries.

**Tests.** `UnreadableLogTest.RecoveryWaitsForUnreadableEntriesThatNoCandidateHas`.
`RecoveryDoesNotWaitForUnreadableEntriesThatACandidateHas` guards the other direction. No test covers the previous survivor.

**Cost.** With permanent errors, the operator must quarantine and name that server, also where the joined logs would have had all
entries. `ReplicaStatus` has two more fields, which 0.3.0 ignores.

**Later.** [A redesign of the recovery](../decisions/recovery-retains-candidates.md) replaced this mechanism and its tests, and closed what was open here.

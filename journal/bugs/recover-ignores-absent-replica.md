# A forced recovery ignored a replica whose log had been unreadable

**Found by** a model that reviewed the fixes of the log and wrote none of the code.

**Symptom.** One server was lost, a lagging one quarantined, and the survivor started with its last checkpoint unreadable. The errors
ended after 22 s. The next `nyala cluster recover` rebuilt the tablet from the lagging replica, and the survivor then removed its
damaged log: 3,010 of 3,010 acknowledged rows were lost. Without the lagging replica, the command advised to drop the table.

**Cause.** A replica without a checkpoint is [absent](outdated-checkpoint-after-read-errors.md), and so no candidate. The only guard was
`ReadSalvagedEntries`, which failed while blocks were unreadable. It succeeded as soon as they were readable, but gives only entries.
The checkpoint returns with a restart, for which `DamageCleaner` checks up to 5 minutes later.

**Fix.**

- `ReadSalvagedEntries` fails under the cleaner's own condition for a restart, and starts that restart. The next start counts fewer
  unreadable blocks, so the refusal ends. The condition now also holds before the boot is confirmed, which may need the recovery itself.
- The master refuses if a member with a damaged log has restarted since its survey, which can wait seconds for other servers.
- Without a candidate, the refusal names a member with a damaged log, and advises the drop only for permanent damage. The drop is
  accepted as before.

**Rejected.** Refusing while any replica is absent: with permanent damage, that never ends.

**Limits.** Errors that are still present after 30 s counted as damage, until [a later fix](recover-deletes-unreadable-entries.md). The master learns of a restart from a heartbeat, so
it misses one that ends in the moment between its choice and the reading of the entries.

**Tests.** `SalvageRecoveryTest.RecoveryWaitsForAnAbsentReplicaWhoseLogIsReadableAgain`, and `LostMemberTest`'s
`AbsentReplicaOfADamagedLogIsNotReportedAsLost` and `SurveyFromBeforeTheRestorationOfAReplicaIsNotUsed`.
`TabletWhoseOnlyReplicaStaysUnreadableCanBeDropped` guards the other direction. On real processes, both cases keep all rows.

**Cost.** One more repetition of the command, after a restart that would have come anyway.

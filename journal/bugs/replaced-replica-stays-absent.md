# A replaced replica counted as absent again after a restart

**Found by** a model that reviewed [the reports of absent replicas](master-recover-drops-absent-replica.md) and wrote none of the code.

**Symptom.** A server had lost checkpoints, and had removed its damaged log after the repair. The table was dropped, and the masters were
recovered from an older copy. After its next restart the server had the warning `omitted_replicas`, refused a drain, and kept a later damaged log.

**Cause.** `ServerState::damaged_replicas` outlives the damaged log, and `ListAbsentTablets` knew of the removal only until a restart.

**Fix.** A server that starts without a damaged log lists no absent tablets, since no checkpoint can return. No stored state changes.

**Rejected.** Erasing the entries with the log would discard the voting state that `ReplicaSet::AddReplica` restores.

**A later damaged log** made the server list the old entries again, so that log stayed and the warning returned. Each entry now records
that its log was removed, before the removal. A salvage that damages the replica again replaces the entry.

**Tests.** `UnreadableLogTest.ReplicaIsNotAbsentAfterTheRemovalOfItsDamagedLog`.
`FormerlyAbsentReplicaRetainsNoLaterDamagedLog` was an expected failure.

**Cost.** One more directory listing at the start of a server with damaged replicas.

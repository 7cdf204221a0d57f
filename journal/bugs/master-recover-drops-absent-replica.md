# `master recover` dropped a table whose replica was in an unreadable log

**Found by** a model that reviewed [an earlier fix](recover-deletes-absent-replica.md) and wrote none of the code.

**Symptom.** The checkpoint of a tablet's last replica gave read errors during `nyala master recover`. The command printed "was dropped",
the cluster counted as healthy, and the server deleted its damaged log. When the errors ended, 3,100 of 3,100 rows were gone.

**Cause.** Such a replica is [absent](outdated-checkpoint-after-read-errors.md), and no message distinguished it from a deleted one.

**Fix.** A server lists its absent replicas in `DescribeTabletsResponse` and `ServerInfo`. Four places had taken their absence as evidence:

| Place | Before | Now |
|---|---|---|
| `Reconciler::CountReplicas` | The tablet counted as dropped. | The server counts as silent for that tablet. |
| `Host::OnClusterHealthy` | It deleted the files of a table that is newer than the copy, which the cluster's health does not cover. | It is not called while the catalog does not know an absent tablet. The command counts such tablets, and a repetition brings them back. |
| `IsTabletLost`, after a recovery of the catalog | An alteration or a seal skipped the tablet, which could return without it. | The operation waits. |
| `CountOmittedReplicas` | A drain would not have warned of the replica. | It counts as omitted. |

**Rejected.** The reviewer proposed to count the member like a replaced server. That misses a replica on a server that the copy does not
list as a member. Keeping every log with unreadable blocks would keep it for good after a normal repair.

**Tests.** `UnreadableLogTest`'s `MasterRecoveryKeepsATableWhoseReplicaIsAbsent`, `AbsentReplicaThatTheRecoveredCatalogLacksKeepsItsFiles`
and `DropAfterAMasterRecoveryWaitsForAnAbsentReplicaUntilItsServerIsNamed`.

**Cost.** If the damage is permanent, the table takes no DDL until that server is quarantined and named to `nyala cluster recover`, as without
a recovery of the catalog. The damaged log of a tablet that was dropped after the copy can stay. Release 0.3.0 neither sends nor reads the lists.

**Superseded** by `master-recovery-needs-every-server.md`, which removes the open cases and replaces the tests.

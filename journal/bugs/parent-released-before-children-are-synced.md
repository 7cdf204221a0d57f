# A split parent released its rows before a child replica was synced

**Symptom.** Simulator seed 770354: after one crash and one lost machine, both children of a split had no leader for good,
although two of their three servers were running.

**Cause.** A server reports a replica when it creates it, before the sync. With a slow disk it reported both children, and
was killed. The master took that report as complete replication, and released the parent's rows. The restarted server replayed the
split and the release together, and so could not create the children again. They had two replicas, and then one.

**Fix.** Before the release, the master has each member of the children answer an empty `CreateReplicas` call. Only the boot that
has made the report answers it, and only after a sync. The release comes about 1 s later than before.

| Option | Why not |
|---|---|
| Create missing children before a replayed release takes effect | A lagging parent may get a copy, which has no rows. |
| Report a replica only after its sync | It would delay the reports of every creation, for one reader that needs it. |

**Test.** `MasterSplitTest.ParentKeepsItsRowsWhileAReportedChildReplicaIsUnsynced`.

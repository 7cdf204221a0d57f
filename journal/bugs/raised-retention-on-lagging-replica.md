# A replica that missed a longer retention discarded history

**Found by** a model that tested storage and wrote none of the code (`storage/raised_retention_on_lagging_replica`).

**Symptom.** A follower was partitioned while the retention was raised from 15 s to 24 h. After it had caught up and become
the leader, a snapshot of 35 s gave `SnapshotExpired`.

**Cause.** The history floor combined the present time with the retention of the last applied entry.

**Fix.** A replica knows its retention as of its last write, and expires history up to that time less the retention. To go
further, it asks its leader with `GetTimestamp`, whose result now has the retention. It asks when something would expire
by its own retention, and every 10 s while it gets no writes on a low disk.

| Option | Verdict |
|---|---|
| Only the time of the last applied entry | An idle tablet would never expire its history. |
| The present time while the replica seems to be caught up | A full follower never is, so it would keep the history that fills it, also after the retention was shortened. |
| The leader's floor in each append | A new wire format, and idle groups send nothing. |

**Tests.** `DiskSpaceTest.IsolatedReplicaKeepsTheHistoryOfARetentionThatItMissed` fails without the fix.
`HistoryOfAnIdleTabletExpiresOnEveryReplica` and `FullReplicaFreesTheHistoryOfARetentionThatItMissed` guard against the first two options.

**Cost.** A tablet without a leader expires nothing beyond its last write. An idle one needs a confirmation round for each
expiry, which comes up to 2 s later. A leader of 0.3.0 sends no retention, so only its caught-up followers go further.

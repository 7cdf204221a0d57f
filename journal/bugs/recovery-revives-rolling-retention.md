# A recovery of the masters revived a replaced retention

Found by a model that tested the catalog and wrote none of the code, with `recovery_revives_rolling_retention`.

**Symptom.** The retention of a table's rolling ranges was raised after the masters' backup. A second after
`master recover`, the former retention had dropped all 1,000 rows, and the command had not mentioned it.

**Cause.** The new catalog took every field from the copy unless the tablets contradicted it, and the tablets do not
store the policy.

**Fix.** A recovery keeps `interval` and `ahead_count`, so that writes go on, clears `retention`, and prints the
copy's value. Stopping the whole policy would have made the table reject current rows a few intervals later. Even
the most recent copy may lack the last command, so there is no exception for it.

Every other field of the catalog, and what a recovery does with it:

| Field | After a recovery |
|---|---|
| Next table and tablet ID, table version, the group's term and index | From the clock; see [recovery-reuses-ids.md](recovery-reuses-ids.md) |
| Ranges, tablets, configurations, unknown IDs | From the replicas; see [recovery-selects-wrong-tablets.md](recovery-selects-wrong-tablets.md) |
| Schema, history retention | The replicas' if its version is higher |
| Dropped ranges, minimum scan timestamp, name history | See [recovery-forgets-history.md](recovery-forgets-history.md) |
| Operation | Replaced by one that sends the schema again; see [recovery-applies-uncommitted-creation.md](recovery-applies-uncommitted-creation.md) |
| Default bucket count | The copy's, and printed if the newest range has another. A recovered table gets that of its newest range. |
| Replication factor | The copy's, or from the members |
| Server modes | Normal, and printed. The copy's used to be in force again. |
| Server records | The copy's, and the members that the replicas name |
| Feature level | The highest of the copy and the tablet servers. The copy's lower one would have admitted older programs. |
| Lost servers, survivors, removed addresses, retired masters, request records | The copy's, which stay true. The replicas of a lost server are no evidence. |

**Tests.** `MasterRecoveryTest.RetentionOfTheCopyDropsNothingUntilItIsSetAgain`, `ServerModesOfTheCopyEnd`,
`AlteredBucketCountIsReported`, `CatalogReconciliationTest.FeatureLevelIsThatOfTheTabletServers`.

**Cost.** No range expires after a recovery until the operator sets the policy again. A policy that was stopped after
the copy adds ranges again.

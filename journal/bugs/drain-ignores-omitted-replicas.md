# A drain released a disk with the only replicas of an omitted range

**Found** by a model that tested the operator's tools and wrote none of the code. After `master recover` had omitted a range,
`cluster drain` said of each of its servers that the disk could be removed.

**Cause.** The drain counted the catalog's members. Replicas with IDs that the catalog does not know counted nowhere.

**Fix.** The leader master counts each server's reported replicas with such IDs. The verdict warns of them, and the drain
fails. They can also be stale replicas of a dropped range, which only the operator can tell, so `--discard-omitted-replicas`
overrides that. `test_drain_fails_while_the_server_has_omitted_replicas` fails without it.

**Cost.** One more field in the cluster's status. The count is zero for a server that has never reported to the leader master.

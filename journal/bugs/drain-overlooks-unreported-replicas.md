# A drain succeeded for a server whose omitted replicas were unknown

**Found** by a model's review of the manual, which left this check to the operator.

**Symptom.** After `nyala master recover`, the drain of a server that was down printed that its disk could be removed. That disk may have had the only copies of omitted replicas.

**Cause.** The masters count omitted replicas in the server's report, which they keep only in memory. Without a report the count was 0.

**Fix.** The status says that the count is unknown, and the command then fails without `--discard-omitted-replicas`.

**Test.** `test_drain_fails_until_the_server_has_reported_after_a_recovery`.

**Cost.** In a cluster that was ever recovered, the drain of a server that has been down since the leader master's start needs that option.

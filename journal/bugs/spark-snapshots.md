# Spark queries mixed snapshots, or read old ones

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** Four scripts:
- `spark_second_session_snapshots`: in `newSession()`, the scans of a global view read different snapshots.
- `spark_recursive_query_snapshots`: each iteration of `WITH RECURSIVE` read another one.
- `spark_cache_hides_own_write`: after one view was cached, a new `load()` missed the session's own write.
- `spark_second_collect_other_rows`: a second `collect()` of a sample or a limit gave other rows after a flush.

**Cause.** `SnapshotRule` was registered only in the session that loaded the table, and replaced the snapshots each
time that it ran. `NyalaTable` was a record, so every load equalled the cached one. Tablets were read in storage
order.

**Fix.** `NyalaTable.capabilities()`, which the analysis of each query calls, registers the rules, and a scan fails
if its rule has not run. `newScanBuilder` was considered for this, but it runs within the optimizer, which has then
already listed its rules. The rule merges snapshots. Tables are equal by identity; Spark finds the cache of a
catalog table by name. Tablets are read in key order.

**Tests.** `NyalaDataSourceTest.secondSessionReadsOneSnapshot`, `everyIterationOfRecursionReadsOneSnapshot`,
`cacheOfOneViewDoesNotServeAnother`, `insertRefreshesTheCacheOfItsTarget` and
`partitionIsInKeyOrderWhereverItsRowsAreStored`.

**Cost.** Every Spark scan without a pushed aggregation is an ordered scan, which merges a tablet's row sets.

## Review

A model that read this fix and wrote none of it found `spark_cache_never_used`: Spark finds by name only the cache of
the table itself. A cached query or SQL view of a catalog table is found by equality, and each resolution loads a new
table, so that cache was neither served nor freed. Tables that the session catalog loads are now equal by value.
`getTable` gets no argument that names its caller, so the connector looks at the call stack.
Test: `cachedQueryOfCatalogTableIsServedAndFreed`.

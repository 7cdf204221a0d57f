# Tablet servers lacked the description that an idle client needed without masters

**Found** by an independent model tester (the eviction), and as the limit of [an earlier fix](reused-column-name-needs-leader-master.md) (the failover).

| Trigger | Cause | Fix | Test in `MasterOutageTest` |
|---|---|---|---|
| Other tables with 16 MiB of schemas were altered later | The cache evicted whole descriptions | It first omits the schemas, and takes them from a tablet with the same schema version | `LargeSchemasOfOtherTablesEvictNoDescription` |
| The leader master failed as an alteration ended, or a server missed the call | The final description was sent once | `DescriptionPublisher` repeats it until each server answers. A new leader sends that of every table with a former column name or a reused name. | `NewLeaderSendsTheDescriptionOfAReusedColumnName` |

Another model tester found a dropped column's default in the cache's file after a purge: the server had missed the drop. The cache now omits every schema with a default
(`DescriptionsOnDiskHaveNoDefault`).

**Cost.** After an election, one call for each such table and server, one at a time per server. A description without its schema costs a visit of the server's tablets.

**Remains.** If all masters fail within that moment, no server has the final timestamps. 16 MiB of ranges and former names still evict.

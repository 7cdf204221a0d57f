# A server whose flushes hung kept its leaderships

**Found by** a model that reviewed [an earlier fix](new-leader-waits-for-hung-flush.md) and wrote none of the code.

**Symptom.** The log still synced, so the server looked healthy. Once its memtables were full, writes to the tablets that it led waited.

**Cause.** Only a flush that *failed* had an effect.

**Fix.** The flush queue checks each second whether its oldest job has written a byte. After five checks without one, the server reports
itself as degraded, and hands over. After sixty it also counts as `full`, so its replicas move.

| Option | Verdict |
|---|---|
| The age of the oldest flush | Rejected on paper. Under overload every server has old flushes, and they would demote each other. |
| `full` at once, as for failures | Rejected on paper. A stall of all disks would refuse writes that fit in memory, and start moves. At most half of the servers are degraded. |
| Elapsed time instead of checks | A pause of the process would count. |

**Tests.** `DiskSpaceTest.ServerWhoseFlushesHangGivesUpItsLeadershipsAndLaterCountsAsFull` and `PauseDuringAFlushIsNoHang`.

**Cost.** One timer while a flush runs. Writes can still wait for those 5 to 7 s. The final sync of a flush shows no progress, so one of over 5 s demotes the server.

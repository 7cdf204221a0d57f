# The leader master's loop at 200,000 tablets

**Problem.** On 300 real servers, the leader's loop was blocked for more than 400 ms while it created
200,000 tablets, so the other masters elected a new leader. It also used 88 s of CPU in three minutes
with 13,600 location lookups.

**Profile** (`perf`, 200 tablet servers on one overloaded machine):

- A page of 4,096 locations cost 11 to 19 ms. Neighbors in key order have tablet IDs 400 apart, so
  each took two B-tree searches and several cache misses, then several allocations.
- One quorum round confirms all waiting lookups, and they were all answered in that loop iteration.
  Forty of them exceed the suspicion timeout.
- The garbage collector took 20% of the CPU during creation. Every new replica in a report marked its
  server's whole inventory for another scan.

**Changes.** Tablet pages are found by hash and prefetched. A response is encoded from one reused
message. Confirmed reads wait in a queue, of which each loop iteration answers 2 ms, and more than
1,024 are shed. A reported replica that the catalog lists as a member starts no scan. Placement batches
are halved.

| One run each | Before | After |
|---|---|---|
| Leader's CPU for 1,186 lookups | 12.8 s; 22.1 s in a noisier run | 2.1 s |
| Leader's CPU for the creation | 4.8 s; 7.0 s in a noisier run | 3.1 s |

The changes were not measured separately, and the allocator changed to jemalloc at about the same
time, so part of the gain may be its. Encoding a page alone now takes 0.44 ms (`master_benchmark`).

With 300 tablet servers on that machine (load average above 100), creation took 20 s without an
election, and the loop used at most 40 ms of CPU during any one HTTP probe. For 600 clients that opened
the table, 200 at a time, that bound was 156 ms, which includes the prober's own delays.

**Not done.** Pages are in partition key order, bucket by bucket. A client that needs only the latest
of 500 ranges, in all 400 buckets, therefore fetches all 49 pages. A lookup of one range across the
buckets would make that one call with a tenth of a page. A cache of encoded pages would save at most
the 0.44 ms.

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

## Placement at 3,000 servers

**Problem.** With 3,000 real servers, creating 1.9 million tablets took 8 min 40 s with the leader's
loop saturated, and the repair of 200 lost servers ran at 4,000 replicas/s. Each choice visited every
server, so a step held only 200 tablets. Each step also rebuilt every server's list of peers, and
counted every pending replacement again.

**Changes.**

- The first member comes from a heap. Costs only rise during a step, so a stale entry is requeued.
- For the others, the members' peers are visited first. All servers are visited only if a lower
  bound says that one of them could win, so the choice differs only in ties.
- Lists of peers are loaded on first use.
- A step ends after a number of visits, not of tablets. That number grows with the pending
  replacements, so that counting them takes at most about half of a step.
- Queued repairs are no longer inspected again every second.
- A creation batch grows by 4,096 tablets per 1,200 servers, since it costs one request per server.

| `master_benchmark`, one run each on a loaded machine | Before | After |
|---|---|---|
| Placing and applying 1.9 million tablets on 3,000 servers | 176 s in 9,501 steps | 9.4 s in 623 steps, the longest 31 ms |
| The same for 200,000 on 300 | 1.2 s | 0.5 s |
| Replicas, leaders and peers per server there | 1,999-2,001, 666-667, 30-33 | The same |
| Planning 339,000 repairs after the loss of 200 of the 3,000 | Not reached | 11.3 s, the longest step 326 ms |

The model completes no replacement while it plans, which is the worst case for the last row. With all
changes but the growing number of visits, that planning had not ended after about 3 minutes. The other
changes were not measured separately. The larger creation batch is outside the model, and was not
measured.

## DDL after a failover

`customer/master-failover` creates a table of one tablet every 50 ms beside 200,000 others. Single runs with
300 servers on 18 cores of a busy machine, data in memory:

| Load | Longest time between two creations, `kill` | The same, silent loss | Slowest probe write |
|---|---|---|---|
| 2,000 rows/s | Under 0.2 s; the successor led after 2 ms | 1.06 s; the successor led after 0.5 s | 0.10 s, against 0.06 s before the faults |
| 21,000 rows/s, which saturates the cores | Not separated | 2.0 s; a creation took 0.5 s without a fault | 1.3 s, against 0.8 s |

The first run meets the target of 1.5 s. It also showed two costs:

- Each finished creation started a sweep of the repair planner over all tablets, and the leader used 39% of
  a core. Now the planner inspects only the new tablets.
- A master that starts or resumes gets the full reports of all servers at once, and was suspected by the others
  both times. A false suspicion raises their timeout, and so delays the next failover. Reports above 1 KiB
  now wait unparsed in a queue, of which each loop iteration takes 2 ms.

With both changes, the same run had no false suspicion instead of two, and the leader used 29% of a core.
The longest time between two creations was 1.34 s, although the successor led after 0.4 s.

The rest was the client's. It gives up on a silent leader after 400 ms, just before the other masters do, and
their hint sent it back for another 400 ms. A call now avoids that master for 400 ms, and asks the others
every 50 ms. In the simulator, 5 of 8 calls took over 800 ms before, and all take under 700 ms now. The run
above then gave **0.59 s** for the silent loss and 0.26 s for the kill. The slowest probe write took 0.10 s.

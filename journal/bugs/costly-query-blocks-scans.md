# A costly query kept the workers after its timeout

**Found** by a model that tested the public interfaces and wrote none of the code, and by a review.

**Symptom.** A `LIKE` pattern with 2,000 `_` over cells of 4 MB, with a timeout of 2 s, made all other scans time out for 102 s.
`cancel-scan` freed nothing.

**Cause.** A page ends only between blocks, and the cost of one block is the product of the query's size and the block's. The same held for
thousands of `OR` terms. Three more kinds of work ignored their deadline: a row scan whose filter matches few large rows, a replica's
checksum, and the queued keys of a get.

**Fix.**

- The evaluator polls an `Interrupter` between expressions and within a cell. A page stops at its request's deadline or cancellation.
- That alone leaves the workers to a query with a long timeout. So a page that has computed for 2 s is discarded, and its scan then runs
  in the `CostlyScanQueue`: one task at a time, on a thread that is not one of the scans'.
- A row page ends after 2 s, a checksum at its deadline, and a get's queued keys are dropped at theirs.
- Wildcards count against a query's limit of a million values, since each compiles to about 70 bytes.

**Rejected by reasoning.** A bit-parallel matcher would make this pattern 60 times faster, but leave the kind. A limit on the work for one
row would refuse queries that succeeded before. Counting wall time instead of the time between polls would move scans of a slow disk to the queue.

**Mistakes caught while writing it.** A server that answers "no progress" at the deadline can beat the client's own timeout. The client
then never doubles it, and repeats a page of 6 s for ever. The answer is `DeadlineExceeded` instead. A mark of 30 s had the same effect,
by expiring while a request waited.

**Tests.** `tests/cluster/test_costly_queries.py`, `LikePatternTest.StopsWithinOneCell`, `QuerySinkTest.ComputingInterruptsABatchButWaitingDoesNot`,
`MemoryBoundTest.PageAndChecksumEndAtTheirCallersRequest`, `ReaderLimitsTest.KeysOfATimedOutGetAreNotLookedUp`.

**Cost.** Server CPU time in three alternating runs on a busy machine, each of five scans of 3 million rows: `LIKE '%a_b%'` took 0.68 to 0.80 s
instead of 0.59 to 0.70, and a scan of all rows 0.41 to 0.51 s instead of 0.37 to 0.42.

**Remaining.** A server knows only the timeout of one request, 5 to 80 s, and not that of the scan. A scan that its client has closed
can therefore use one thread for that long.

# A reader's small request exceeded the memory limit

Found by a model that tested access control and wrote none of the code, with `small_request_exceeds_memory_limit`.

**Symptom.** A request of 1 MB that named one tablet a million times took 845 MiB of a server limited to 128 MiB.
A get of 4,000 bytes that named one large row 250 times took 309 MiB.

**Cause.** Admission counted a request's bytes, but an entry of one byte takes about 850, and each read returned at
least one row. One connection could also queue 256 MiB of responses beyond the buffer limit.

**Fix.** `CheckRequestLimits` counts the tablets and keys of gets, scans, timestamp requests and writes before they
are parsed; a check after parsing would come after a fiftyfold allocation. The limits are what any release's client
sends at most. Calls in progress, rows read from segments and unsent rows have budgets, beyond which the client is
told to retry. A connection exceeds the buffer limit only by its largest frame.

Closing the connection alone would not do: an honest client would send the same batch of gets again. One budget of
unsent rows for all callers would let a stopped client block the others' large gets, so it applies only to callers
that hold a part of it.

The first version missed the rows that wait for a confirmation round or for a lookup: 500 pipelined gets of one 4 MiB
row still took 2 GiB on real servers. Those rows have a budget too.

Reading the scan path showed a twin. The cache of large scan specifications was keyed by an ID that the caller
chooses, so a reader could plant another filter for someone else's scan. The key now includes the connection.
A projection could name one large column a thousand times; more than four are now refused.

**Tests.** `ReaderLimitsTest.*`, `ScanLimitTest.ProjectionCannotMultiplyAColumn`.

**Cost.** One more pass over requests above 4 KiB, and an allocation per get result beyond 64 KiB. A response covers
about 65,536 keys. Two connections no longer share a compiled specification. A client of release 0.1.0 gets at most
a quarter of the divisible memory from one tablet at a time.

**Review.** A model that tested this fix and wrote none of the code showed, with `aggregates_exceed_memory_limit`, that
100 maxima of one cell of 2 MiB took 415 MiB of 128. A page ends only between batches, and each aggregate holds a copy.
Refusing more than four aggregates of a column would break pivots of short strings. Such a query is instead refused
once its states exceed twice the server's query budget, which is checked after each aggregate. The peak is now 35 MiB.
`QuerySinkTest.AggregatesCannotMultiplyALargeCell` shows it. Other queries pay one branch per aggregate and batch.

Each of up to 32 group keys could hold such a copy too. `QueryEvaluator` refuses that query before it copies, by the longest
value of each key; see `QuerySinkTest.GroupKeysCannotMultiplyALargeCell`.

**What remains.** A get of a million keys takes about 60 MiB while it is parsed, since stock clients may send that many.

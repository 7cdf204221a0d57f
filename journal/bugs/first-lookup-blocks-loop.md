# The first lookup after bulk upserts blocked the event loop

**Found by.** An independent model review, with `first_lookup_blocks_loop`.

**Symptom.** After 6 million upserts, one `get_many` of 500 keys held another table's writes for 225 to 689 ms, and started dozens of elections.
Followers serve no lookups, so each new leader paid the same just after a failover.

**Cause.** `Memtable::FindLatest` hashed every version since the last lookup, for every tablet of the request, in one task. Most of that time went
into growing the set, which reads all earlier keys again in random order.

**Fix.** `LookupIndexer` gives lookups 32,768 versions in each iteration of the loop. A get or an evaluation that needs more waits, and its tablet
is indexed in steps of that size. Versions that arrive meanwhile are added to the step, so no write rate starves the lookup. The set is sized once, and its
slots are prefetched.

| Four cores | Slowest write to the other table, ms | Slowest `/healthz`, ms | Elections |
|---|---|---|---|
| Before | 307 | 279 | 30 |
| After | 19; 26; 16 | 8; 9; 7 | 0 |

| Rejected by reasoning | Why |
|---|---|
| Keep the index current on all replicas | Every upsert would pay a cache miss three times, also in tables that are never read by key. |
| Let a worker search the sorted index | Those keys would need a worker until the flush, and queued lookups would pin memtables. |

**Test.** `FirstLookupTest`, for a get and for the writes of a new leader.

**Cost.** The deferred lookup itself still waits for the indexing of its tablet, and of those before it.

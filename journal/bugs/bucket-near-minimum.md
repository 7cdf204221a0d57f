# The values of the lowest bucket were not grouped

Found by a model that tested the clients and wrote none of the code, with `bucket_near_minimum`.

**Symptom.** `Bucket("key", 2**62)` over random int64 keys gave about 250 groups instead of 4.

**Cause.** To avoid an overflow, and to keep minus infinity, a value within one width of the type's minimum stayed as
it was. The evaluator's test had the same rule in its model.

**Fix.** Only the infinities of dates and timestamps stay. A bucket that would start below the lowest finite value
starts there.

**Tests.** `tests/python/test_buckets.py`, and `QueryEvaluatorTest.GroupsAsAnOrderedMapDoes`, whose model now
computes in 128 bits. **Cost.** None.

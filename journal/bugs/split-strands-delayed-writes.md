# Delayed writes were never sent after their tablet had split

**Found by.** An independent model tester, with `split_strands_delayed_writes`.

**Symptom.** 18 of 20 small writes waited for their whole timeout of 60 s on an idle cluster. Splits by load hit exactly the tablets for which a client delays writes.

**Cause.** A delayed write is measured once, by tablet ID. Releasing it added its bytes to the parent's count, but its rows went to the children's queues. Only the
parent's queue could lower that count, and it no longer existed. The same held for a dropped range.

**Fix.** The periodic check sets the count of a tablet without a queue to zero.

**Test.** `GoodputTest.DelayedWritesAreSentAfterTheirTabletSplits`.

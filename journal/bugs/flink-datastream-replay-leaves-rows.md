# The replay of a Flink DataStream program left the rows of its failed attempt

**Found by.** A model that read the documents, and wrote none of the code.

**Symptom.** A program whose replay emitted other keys, as a processing-time window does, left the rows of both attempts.

**Cause.** Only the SQL sink [deferred its writes](../decisions/flink-defers-every-query.md).

**Fix.** `NyalaSink` has a committer, and defers in every job with checkpoints or a restart strategy. It differs from the SQL sink in three ways. It adds no
shuffle, since the program already keeps each key in one subtask. It sends a delete before the key's new row instead of merging the two, so that omitted
columns are erased as before. And it copies arrays and compares keys and versions by value, because a program may reuse a record, or give one key in two classes.
The first version equated only `Integer` and `Long`. An independent model tester found that a `BigDecimal` key then outlived its delete (`RowLayoutTest`).

**Rejected.** A setter to turn this off would leave the committer in the graph, which can shift the generated IDs of other operators, so that a savepoint
of 0.5.0 is refused. `createUndeferredSink()` returns a sink without it.

**Cost.** A row waits for its checkpoint, and the conditions and the heap limit of deferred writes apply to DataStream programs too.

**Later.** A restore from an older savepoint kept the rows that were written since. It is [now refused](flink-older-savepoint-leaves-rows.md).

**Tests.** `ReplayTest.dataStreamReplayWithOtherKeysLeavesNoRowOfTheFailedAttempt` and `deferredDataStreamHasTheResultOfItsRecordsInOrder`.

# With `sink.skip-rejected-rows`, the Flink sink retained every update of a key

**Found by.** An independent model tester.

**Symptom.** `flink_skipping_sink_retains_every_update`: a job with 10 keys exceeded its share of a 2 GiB heap.

**Cause.** A skipped row must leave its predecessor, and the buffer could not tell which rows the table would reject.

**Fix.** Once a key has 8 rows, each new one is validated against the schema, and a valid one removes those before it. A tablet's reasons
to reject a row, such as a missing range, apply to all rows of its key.

**Test.** `DeferredSinkTest.skippingSinkDiscardsTheRowsBeforeValidOne`.

**Cost.** A native call for every eighth update of a key. An invalid row that is removed is not counted in `numRecordsSendErrors`.

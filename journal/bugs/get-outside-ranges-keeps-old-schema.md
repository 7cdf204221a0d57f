# A get outside all ranges kept an outdated schema

**Found by.** A lead from a model that read the Flink sink, reproduced by the model that fixed it.

**Symptom.** A column was added and filled while a sink with `sink.skip-rejected-rows` was idle. It then got a retraction
of a key outside all ranges, and an update of a valid row. In 5 of 15 runs, the update erased the new column.

**Cause.** The sink [gets a retracted row](flink-update-erases-added-column.md) to learn the current columns. A key without
a range reaches no tablet. The master's lookup showed the newer version, but only started a refresh in the background,
and the get returned before it.

**Fix.** A get that reaches no tablet waits for the description of the version that its lookup has shown, as scans and
rejected writes already do.

**Rejected.** The sink cannot tell a missing range from a missing row, and reading keys until one exists costs a get for
every replayed delete.

**Test.** `StaleCacheTest.GetOutsideAllRangesHasTheCurrentColumns`. The Flink case then passed in 15 of 15 runs.

**Cost.** The first such get after an alteration waits for a request that was sent anyway.

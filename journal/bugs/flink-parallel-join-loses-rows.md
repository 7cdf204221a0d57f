# A parallel Flink join deleted the rows of a table with a version column

The [redesign of the sink](../decisions/flink-retractions.md) has replaced the code and tests below, and closed what they left open.

**Found by.** A model that tested the clients and wrote none of the code.

**Symptom.** `flink_parallel_join_loses_rows`: an aggregation, joined on a changing column at parallelism 3, left 0 of 100
rows. With strictly increasing versions it erased an omitted column in all of them. The job succeeded.

**Cause.** The join sends the changes of one key through several subtasks, so the sink receives +v2, -v2, +v1, -v1, +v2.
`RetractionBuffer` sent the delete of v2 as soon as v1 arrived, and its tombstone hid the last row. An earlier fix had
wrongly assumed that a changelog is ordered by version per key.

**Fix.** Neither a lower version nor a second retraction releases a retraction. The buffer keeps the highest retracted
version of a key until an equal or higher one cancels it, or a barrier or the end of the input releases it.

**Tests.** `NyalaSinkTest.retractedVersionReturnsAfterLowerVersion`, and `retractionWaitsForItsTicksDespiteLowerVersion`,
which had asserted the early delete.

**Cost.** A retraction that only lower versions follow now waits like any other, so it fails an unbounded job without
checkpoints after a minute.

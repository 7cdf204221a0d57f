# The delete of a row whose range was dropped failed a Flink job at every restart

**Found by.** An independent model tester.

**Symptom.** `flink_delete_of_expired_row_blocks_job`: "no range of the table holds the primary key", for a delete in a completed checkpoint.

**Cause.** The Flink and Spark writers accepted only `KEY_NOT_FOUND` as the result of a delete of a missing row.

**Fix.** They also accept `NO_RANGE`, for deletes only.

**Tests.** `deleteOutsideAllRangesSucceeds` in `RetractionTest` and `NyalaDataSourceTest`.

**Cost.** None.

# The drop of a table's last range hid a Flink job's later checkpoints

**Found** by a model's review, as a limit of [the check for older savepoints](flink-older-savepoint-leaves-rows.md).

**Symptom.** A job wrote on after a savepoint, and the table's last range was dropped, for example to add a future range again with more buckets. A restore of the savepoint was accepted, and the later rows of the other ranges stayed.

**Cause.** Only the first tablet of the last range had the job's progress.

**Fix.** The client stores a progress record in each of the last 16 ranges. A restore already asks all ranges. After 1 s only the last range must have answered, so that an unavailable older range stops no job.

| Rejected without a trial | Why |
|---|---|
| All ranges | A year of hourly ranges and 64 subtasks would log 1.1 million entries for each checkpoint. |
| The ranges of the checkpoint's rows | Exact, but the sink would need a new call in the C and Java APIs. |
| The attempt in the writes of the rows | A write has one attempt, which is the job's fence, and a restore would have to ask every tablet. |
| Refuse every restore after a drop | An ordinary failover after the expiry of a range would end the job. |

**Tests.** `ProgressRecordTest`. Its `RecordOutlastsTheDropOfTheLastRanges` fails without the fix, and so does `RestoreTest.savepointIsOutdatedAfterTheDropOfTheLastRange` in Flink.

**Cost.** Up to 32 writes without rows for each subtask and checkpoint with changes, instead of two. While one of those tablets is unavailable, each commit takes 2 s longer.

**Remains.** The drop of all ranges that got the record (`RecordOutlastsTheDropOfManyRanges`, an expected failure).

## A savepoint of release 0.5.0 has no fix

That release stores no progress in the table, and its savepoint has no lineage. Take a job that stops at its savepoint, while another client then writes some rows; and a job that writes the same rows itself after
that savepoint. Both leave the same savepoint, and tables that differ only in retry records, which expire. A check must accept the first, which is the normal upgrade, and so accepts the second.

A second restore of such a savepoint, after a job of this release has written, could be told only by a lineage that is derived from the savepoint. A writer gets no state from it but the checkpoint's ID.
Unrelated jobs of one table share such IDs, and would refuse each other's restores.

The expected failure is `RestoreTest.knownIssueOlderSavepointOfRelease050IsAccepted`. It removes the writer's state from a savepoint of this release.

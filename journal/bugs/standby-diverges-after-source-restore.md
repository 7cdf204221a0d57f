# A standby followed a source that was restored from copies of its disks

Found by an independent model tester, with `standby_diverges_after_source_cold_restore`.

**Symptom.** The standby dropped a range that was newer than the copies, kept other rows that the source had lost, and
reported no error. The promotion called that mixture the source's snapshot.

**Cause.** A cursor is only a timestamp, and the restored source answers for every timestamp.

**Options.** None was measured; they differ in what they miss.

| Evidence | Misses |
|---|---|
| The table's version | A loss of rows without DDL |
| The applied index of the catalog or a tablet | A restored log that has grown past it again |
| The catalog's leader terms | Copies of running servers, after which only rows were written |
| The last received version of a row | One that has expired, was purged, or was in a dropped range |
| A checksum of the checkpoint | Nothing, but each session would read both tables, and a session can outlive the restore |
| A counter in the source's catalog that only the standby increments | A rollback of tablet servers alone |

**Fix.** The counter. The increment is conditional on the standby's last value, so a restored source never catches up. It
precedes each checkpoint and alteration, and is stored with them. Rows of the new history that arrive before the refusal
follow the last checkpoint, so the promotion rolls them back.

**Test.** `SourceRestoreTest`. **Cost.** Each checkpoint takes one more round trip to the source and one entry in its
catalog's log, about five a second per table. Without the source's masters there is no checkpoint, so the lag grows.

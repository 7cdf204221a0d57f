# Deleted rows kept their space on a quiet server

**Found by** a model that tested storage and wrote none of the code (`storage/deleted_rows_keep_space`).

**Symptom.** 270 MB of extent files stayed after every row was deleted and the retention had passed.

**Cause.** Tombstones reach no limit of a memtable, and the compaction policy sees only segments.

**Fix.** The maintenance flushes a memtable whose rows could make a merge due, if the tablet has had no write for 30 s or
the flush may free four times its size. Any tablet with segments is flushed after five minutes, since a few deleted rows
may be large. A tablet without writes is merged at an eighth of garbage instead of a half.

**Tests.** `TabletStoreTest.UnflushedDeletesFreeTheirRows`, `DeletesOfFewLargeRowsFreeThemWhileWritesContinue`.

**Cost.** One more flush every five minutes for each tablet that is written slowly. Less than an eighth of garbage stays
while the disk has room.

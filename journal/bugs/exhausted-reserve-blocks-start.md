# A server whose reserve had run out could not be started

**Found by** the models that listed the known bugs, from the documents. In 60 restarts, with the disk filled again before
each, a reserve of 4.4 MB never fell below 3.2 MB, so the reproduction truncated it.

**Symptom.** `nyalad` exited with `cannot write .../log/unfinished: No space left on device`.

**Cause.** Each start continues the log in a new file. Without a spare file, it had to create one.

**Fix.** The first sync creates that file instead, and is retried like any write to a full disk. The server runs, reports
`disk_is_full`, and rejoins by itself once there is space. A new data directory on a full disk still fails at once.

It takes no part in its tablets until then, since it must log its boot and its votes first. Continuing in the last file
was rejected: without a new salt, the remains of a torn batch could combine with later writes.

**Tests.** `DiskSpaceTest.ServerStartsWithoutAReserveAndResumesOnceThereIsSpace` and
`WriteAheadLogTest.OpensWithoutSpaceForAFileAndSyncsOnceThereIsSpace`. The first version of the latter passed without the
fix: repeated starts alone do not use up the spare files.

**Cost.** None.

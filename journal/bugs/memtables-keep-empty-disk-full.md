# Memtables kept an empty disk full

**Found by** a model that tested storage and wrote none of the code (`storage/memtables_keep_empty_disk_full`).

**Symptom.** With 168 MB of compressible rows in memory and 0.7 MB stored, disks of 150 MiB stayed `full`.

**Cause.** Memtables count against the space with their uncompressed size, but no level requested a flush.

**Fix.** The largest memtables are flushed once all of them exceed half of the available space, or 1 MiB if that is more.

**Test.** `DiskSpaceTest.CompressibleMemtablesAreFlushedBeforeTheyFillTheDisk`.

**Cost.** Smaller flushes on a disk with less free space than twice the memtable budget.

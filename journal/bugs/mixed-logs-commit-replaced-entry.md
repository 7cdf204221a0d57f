# Files from before and after a log rebuild committed a replaced entry

**Symptom.** Simulator seed 73 at 4e19dd06: a server that was restored from two disk images applied entry 31 of a tablet with
term 4, where the group had committed one with term 5.

**Cause.** The server had rebuilt its log between the two images. A rebuilt log continues the offsets, but its files are numbered
from 1 again. The restored directory had files 1 to 4 of the new log and 24 to 32 of the old one, and `SalvageLog()` read them by
number. So the replay took the commit index from the new log, and then the checkpoint and the uncommitted entries from the old
one. The entry was applied before the rejoin check, which normally quarantines such a disk. The wrong commit index was also
written to the rebuilt log, which a forced recovery and an export read.

**Fix.** `SalvageLog()` reads the files by start offset, and reports a gap where the sequence number falls. The order of any single
log is unchanged.

| Option | Why not |
|---|---|
| Continue the sequence numbers in a rebuilt log | Earlier releases have rebuilt logs that start at 1. |
| Quarantine such a directory | A forced recovery would still read it in the wrong order. |

**Not covered.** Files of two logs that diverged after a rollback have overlapping offsets, and no order between them.

**Test.** `WalRecoveryTest.FilesFromBeforeAndAfterARebuildAreSalvagedInAppendOrder`.

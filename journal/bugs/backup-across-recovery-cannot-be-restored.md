# A backup that ran across a forced recovery completed, but could not be restored

**Found** by a model that tested the operator's tools and wrote none of the code.

**Symptom.** A tablet lost writes in `nyala cluster recover` while an incremental backup read it. `create` and `verify` succeeded
with 150,001 rows, and every restore failed with 693.

**Cause.** The snapshot's checksum was computed before the scan, and only the base's after it. A loss of writes that were later than the
base passed that check. The file then mixed rows from before and after the recovery, as that of a full backup could.

**Fix.** The snapshot's checksum is computed again after the files are written. If it has changed, the tablet gets no record, and the
command fails with `Unavailable`. Its repetition writes that tablet again.

**Rejected.** A checksum only after the scan would describe other rows than the mixed file. The file's row count misses lost updates.

**Test.** `test_tablet_that_loses_writes_while_it_is_read_is_written_again` fails without it, for both kinds of backup.

**Cost.** The servers read each tablet once more; no rows are sent. The time of that was not measured.

# The drop of a healthy range waited for another range

Found by a model that reviewed the fixes of the recoveries and wrote none of the code, with `range_drop_needs_other_range`.
It was a regression from [the record of drops](recovery-forgets-history.md).

**Symptom.** While no kept tablet had a leader, the drop stayed in `SEALING`, and the table took no other DDL.

**Cause.** The stage waited until a kept tablet had logged the drop, as evidence for a later `master recover`.

**Fix.** The sealed tablet is such evidence too. The drop no longer waits; `DropRecorder` writes the record afterwards, and
the replicas of the newest dropped tablet are deleted only then. A recovery takes any leftover tablet that is newer than its
copy as a sign of a drop. It assumes one if the silent servers could have all replicas of a tablet.

**Tests.** `RangeDropTest.DropOfANewerRangeNeedsNoKeptTablet`, and `UnrecordedDropTest.*` for the evidence.

**Cost.** That one tablet's space is freed about 1 s later, or when a kept tablet is available. More old scans over gaps are
refused after a recovery with silent servers. If all disks of the sealed tablet are lost before the record, no evidence remains.

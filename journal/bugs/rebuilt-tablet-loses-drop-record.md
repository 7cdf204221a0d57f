# A forced recovery lost the record of a range's drop

Found by a model that reviewed the fixes to range drops and wrote none of the code, with `rebuilt_tablet_loses_drop_record`.

**Symptom.** After `cluster recover` and then `master recover`, a repeated scan over the dropped range gave 5 of 10 rows.

**Cause.** The survivor had missed the record, and only a new leader master repeated it.

**Fix.** `DropRecorder` repeats all records whenever more servers have been declared lost.

**Test.** `SixServerRecoveryTest.DropIsRecordedAgainAfterAForcedRecovery`.

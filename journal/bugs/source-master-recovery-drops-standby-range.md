# A recovery of the source's masters made a standby drop the last copy of a range

Found by an independent model tester, with `source_master_recovery_drops_standby_range`.

**Symptom.** The source lost its masters, and all servers of a range that was newer than the catalog's copy. After
`master recover` the standby dropped that range, and kept following without an error.

**Cause.** A recovery records each gap between the ranges as dropped, so that earlier scans of it fail. A change stream
gave these records to its consumer like real drops.

**Fix.** They have `is_presumed`, and end every stream that started before them with `SnapshotExpired`. A cursor does not
say which ranges its consumer has, so the stream cannot limit this to those. A standby also refuses to drop a range without
a record, and its [counter](standby-diverges-after-source-restore.md) stops it after any recovery of the source's masters.

**Test.** `StandbyTest.RecoveryOfTheSourcesMastersIsNoDropOfARange`. **Cost.** Such a recovery ends the streams of tables
with gaps even if they have lost nothing, and every standby of the cluster needs a new first copy.

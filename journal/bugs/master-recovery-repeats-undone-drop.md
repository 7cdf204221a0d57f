# A recovery of the masters repeated a drop that a restore had undone

**Found by.** An independent model tester.

**Symptom.** A table was dropped by mistake, and a master's periodic copy followed. All disks were restored from earlier copies, and the table took writes. A later `nyala master recover` from
that copy named no table, and every replica was deleted within seconds.

**Cause.** The copy was trusted for all of its IDs, and its new masters deleted what it had dropped.

**Fix.** A real drop or split ends the tablet on a majority. If a majority of a dropped tablet still has rows and no seal, the command refuses. `--lost table-<ID>` overrides that.

A standby that was created after the copy cannot be told from another read-only table, which the same tester noted. The command now has a finding for those.

**Test.** `ThreeServerRecoveryTest.CopyWithAnUndoneDropDeletesNothing`.

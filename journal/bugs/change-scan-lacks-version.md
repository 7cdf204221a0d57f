# A scan of changes gave deletes without their versions

**Found** by an independent model tester, during an upgrade from 0.4.0. All 100 deletes had a null version, so a mirror could not apply them and kept those rows.

**Cause.** Only tablet servers from release 0.5.0 on fill the column, and nothing told the client that one does not.

**Fix.** A version column is never null, so the client fails a scan of changes at the first batch that has such a cell. That needs no negotiation, and also covers
the two other sources of such deletes: history from below feature level 3, and the rollback of a standby's promotion.

**Rejected.** Completing the versions from a second scan of deletions. It would join two paged scans for servers that exist only during one upgrade.

**Test.** `StandbyTest.ScanOfChangesRefusesADeleteWithoutAVersion`. The tester's script was run with a build of release 0.4.0.

**Cost.** An incremental backup stores such a tablet in full.

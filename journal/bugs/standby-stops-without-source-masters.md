# Without the source's masters, a standby got no rows

**Found** by an independent model tester, as a regression of the source's counter. With two of three masters down for 20 s, the standby had 100 of
2,100 acknowledged rows, also after `--keep-later-changes`.

**Cause.** `ChangeApplier::EndRound()` blocked all writes until the counter's call returned. Its timeout ended the session, and a new one needs the masters.

**Fix.** The writes wait for the call for 500 ms, or twice its last duration. Then rounds end without a checkpoint until it returns. The answer to an
overdue call permits no checkpoint, since rows were written after its start. A promotion still returns to the last checkpoint.

**Rejected.** Skipping the checkpoint only after the call's timeout would write rows once in 10 s. A short fixed timeout would leave a distant source
without any checkpoint.

**Test.** `StandbyTest.RowsArriveWhileTheSourceLacksItsMasters`.

**A new bug, not fixed.** A second tester restored the source from a copy that was taken just before the outage. No counter covers the rows of the skipped rounds,
so the standby kept 100 rows that the restore had undone, without an error (`standby_keeps_undone_rows_of_master_outage`). Before, that was limited to about a second.
A fix must store that such rows exist, roll them back when the masters return, and read them again. It was not attempted. The change stays, since the
old bug lost rows in the plain loss of a site, and this one needs a restore as well. The status also shows only the lag during the outage, and no error.

**Remains.** A new session, an alteration, and the drop of a range that another one replaces still need the masters. So a replicator that restarts during
the outage, or is in the middle of such DDL at its start, waits for them.

The new bug [was fixed later](stream-misses-restore.md).

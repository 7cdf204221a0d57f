# A start on a full disk skips the restoration of log records, and nothing repeats it

**Found** by the simulator, in one of 15,000 seeds (7100527 at f3f820a2). A tablet had no leader 180 s after the last fault. It is open.

**Cause.** Read errors at their starts made two servers rebuild their logs, so both of their replicas lacked records, and the third disk was wiped. The errors ended. One server restored its records at its next start. The
other started on a full disk, had no space for the second log, and logged `Cannot restore records ... Free space, and restart the server`. The space returned 2 s later. But a running server restarts itself only
if fewer blocks are unreadable than at its start, and all had been readable then. No data is lost: a restart restores the records.

**Wrong guess.** The log's last lines about the tablet report both replicas as corrupt, which suggested a fault of `CorruptionRechecker`. Both servers restarted afterwards, which clears that flag.

**Not fixed.** Counting the skipped restoration as unreadable blocks would make the server restart every 4 s for as long as the second log does not fit, which stops its other tablets. A fix needs an estimate
of that log's size, and a delay that survives the restart. It was not tried.

**Test.** `SalvageRecoveryTest.ReadableLogBlocksAreRestoredOnceTheDiskHasSpace` is the expected failure, and shows that a restart helps.

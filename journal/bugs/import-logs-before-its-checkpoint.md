# A kill during an import from quarantine made the next start rebuild an intact log

Found by a review of the code.

**Cause.** If log damage had removed the tablet from the importing server, the imported replica counted as recovered at once. The server logged its
hard state, and forgot the damage, before the replica's first checkpoint. A log that ended there had a replica without a checkpoint.

**Fix.** A replica has recovered only once it has a checkpoint in the log.

**Test.** `SalvageRecoveryTest.ImportOfADamagedTabletLogsNothingBeforeItsCheckpoint` replays every prefix of the log.

# A restored replica forgot its term and vote

**Finder.** The simulator, in seed 7718382 of 20,000.

**Symptom.** A tablet elected two leaders in term 4. Read errors had made its servers rebuild their logs several times, and the
first of those leaders was back in term 3.

**Cause.** A rebuild keeps a damaged replica's term in the server's record. A replica that is restored from an older damaged log
gets that term only in memory. Once it had all its entries, the server removed it from the record, and the next start had only
the older term.

**Fix.** The replica's term and vote are logged before that removal. By reading, a second rebuild could also overwrite the recorded
term with a lower one. It now keeps the higher; no test covers that part.

**Test.** `RecoveredReplicaKeepsItsTermAfterARestart` constructs such a log. The seed passes too, but that proves nothing, because the
new record changes its later faults.

**Cost.** One small log record per recovered replica.

**Open.** A model that tested this fix and wrote none of the code found that the record can precede the first checkpoint of a replica
that a forced recovery imports. A kill in between makes the next start rebuild the log, which lost no rows in three runs. Requiring a
stored checkpoint in `HasRecovered` should fix it. That was not built, and no test shows this case.

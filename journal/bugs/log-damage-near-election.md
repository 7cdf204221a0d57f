# Damage near an election cost a tablet all later entries

**Found by** a model that tested durability and wrote none of the code (`durability/log_damage_near_election`). A cluster test
had met it before, and had been changed to finish its elections first. That change is undone.

**Symptom.** Two servers lost a witness record between a vote and the first entry of the new term. The tablet had no leader,
and a forced recovery lost the 100 rows since the election.

**Cause.** After a gap, an entry was trusted only if it had the term of its predecessor.

**A wrong guess.** The vote before the gap names the last entry, and seems to prove that the next one follows it. It does not: the
lost records may have replaced that entry by one of a term in between.

**Fix.** A `TermStart` record follows the first entry of each term, and names the previous term. One gap cannot lie both before
the entry and on that record without destroying the entry. An entry also continues a predecessor that is known to be committed,
which helps in logs of 0.3.0. That release ignores the new record. A forced recovery now
[reads `damaged-log-*`](forced-recovery-ignores-intact-entries.md).

**Test.** `SalvageRecoveryTest.LostRecordBeforeTheFirstEntryOfATermCostsNoEntry`.

**Cost.** About 25 bytes for each replica and election, in the same sync as the entry.

**No fix for a log of 0.3.0 whose election skipped a term.** Take an uncommitted entry 2 of term 1, a gap, and then the no-op 3 of
term 3. Either the gap held only a vote, or it also held entry 2 of term 2, which replaced the first. Both histories leave the same intact
entries: a commit index names no term, timestamps rise in both, and later votes and summaries name later entries. Applying entry 2 is
wrong in the second history, and omitting it is wrong in the first. The size of the gap would decide only if it were too small for any
entry, and a lost sector is not. So the recovery ends the log there and prints that time. The later entries stay in the quarantined directory.
`LogSalvageTest.NoOpWithoutATermStartContinuesTheLogIfItsPredecessorIsProven` has the case.

**Limiting the exposure.** An idle server kept such a log for ever. A start that replays the first entry of a term without its `TermStart` now
checkpoints all replicas and releases the log. The first plan was to do that when an upgrade is finalized, which misses the clusters that 0.4.0 has
already finalized, and a crash in between. The cost is one flush per upgraded server, and a copy for a follower that lags behind all of its peers then.
Damage that precedes that start remains as above. The test is `LogRebuildTest.StartReleasesALogWithoutTermStarts`.

# The advice of a refused recovery lost readable rows

**Found by** a model that reviewed [that refusal](recover-deletes-absent-replica.md) and wrote none of the code.

**Symptom.** For a survivor with an unreadable checkpoint, `nyala cluster recover` advised "stop it and name it as lost". That left 100 of
3,100 rows, also in a table whose replica on that server was intact. Before the refusal existed, the same case kept all rows.

**Cause.** A stopped server is neither a candidate nor a source of log entries. Its intact tablets were not rebuilt yet, because they wait
30 s for the read errors. The refusal's test checked only that the recovery ended, not the rows.

**Fix.** The advice is to quarantine the server's data by hand, start it, and name it too. Six other refusals had the same advice, and now
share `FormatQuarantineAdvice`: three of a failed join, one for a corrupt most recent replica, and two below feature level 3.

**Test.** `UnreadableLogTest.AdviceForAnUnreadableCheckpointKeepsTheReadableRows`.

**Cost.** The advice [lost a corrupt sole survivor](quarantine-loses-corrupt-survivor.md).

**Later.** [A redesign of the recovery](../decisions/recovery-retains-candidates.md) replaced this mechanism and its tests, and closed what was open here.

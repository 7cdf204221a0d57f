# A forced recovery that took over 5 s did not report the tablets that it had rebuilt

**Found** by a model that tested the core and wrote none of the code, with a survivor whose disk stalled for 7 s, and with
joins of damaged survivors.

**Symptom.** `nyala cluster recover` printed "the replica was deleted", and then "No tablet has lost its majority", although the
tablet was rebuilt without 100 acknowledged rows. Nothing gave the time from which writes were lost.

**Cause.** The result existed only in one response. The master's call and the client's attempt time out after 5 s, the survivor
continues, and the next request skips every tablet that has a leader.

**Fix.** The survivor logs each result, and keeps it with the servers that the operator named. Each request ends by sending the
bans to all servers, which now answer with their results for those servers. Such a result replaces a refusal only if the refusal
concerns an earlier configuration, so it does not hide a second loss of the majority.

**Rejected.** Longer timeouts leave lost responses, an interrupted command and a change of the leader master. Reporting a result
only once needs an acknowledgement from the operator's terminal.

**Tests.** `RecoveryReportTest.SlowRecoveryReportsTheLostWrites` and
`RepetitionReportsTheLostWritesAfterTheRepairAndARestartOfTheMasters` fail without it. The third test there checks a second loss.
`RecoveryTest.TabletsStayUnavailableUntilRecoveredAndOldMembersAreFenced` expected an empty list from a repetition, which was the
bug. It now expects the same list, and no further recovery in the metrics.

**Cost.** A repetition lists the rebuilt tablets again. The new Protobuf fields are ignored by 0.3.0.

**Limit.** A survivor that has restarted since, or does not answer within 2 s, reports nothing. Its log has the time.

`RecoveryReportTest.KnownIssueRepetitionOmitsTheTabletsOfARestartedSurvivor` is the expected failure for it.
These fixes were rejected on paper, since each adds a stored format for a result that the survivor's log already has. None was built.

| Design | Reason |
|---|---|
| The masters commit the results to the catalog | They learn a result only from a response, so a survivor that restarts before any has arrived is still omitted. Only then has the operator never seen it. |
| The survivor adds them to its identity record | That record is logged again with every summary, and would keep an entry for each rebuilt tablet. |
| The survivor keeps them in a file | The file is not atomic with the founding checkpoint, and a silent survivor is still omitted. |

**Later.** [A redesign of the recovery](../decisions/recovery-retains-candidates.md) replaced this mechanism and its tests, and closed what was open here.

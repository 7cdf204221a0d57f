# A forced recovery gave up data that could still be saved

**Found** by a model's review of the known issues. Tests had asserted each loss, or marked it as an expected failure.

| Trigger | Loss |
|---|---|
| A timed-out drop of a column had reached only a replica that was quarantined during `nyala master recover` | Its import dropped the column in all tablets, with the values that were written since. |
| A survivor's log, or a quarantined one, had read errors for 30 s | The tablet was rebuilt without the writes in those blocks. For a quarantined log, the outcome did not say so. |
| A damaged source, or the survivor that could repair it, had read errors for 30 s | The tablet was rebuilt with its damage. |

**Cause.** Release 0.4.0 had refused such tablets, and each refusal was a dead end if its cause was permanent. So they were
[replaced by timeouts](../decisions/recovery-retains-candidates.md), which decide for the operator.

**Fix.** They are refused again, and `--accept-loss` ends the refusal. The masters refuse an unreadable log before they commit a survivor. The survivor
refuses the other two, since only it knows the final schema and the result of the join. If every call has timed out by then, the next one gets the refusal of the join.

**Missed at first.** A refused import stays on its server as a replica without a group. A second `nyala master recover` adopted its schema, and so dropped the column.
Such a replica is no longer described.

**Rejected.** To restore the column in the imported replica. Its flush has discarded values of that column, which may be neither nullable nor have a default.

**Tests.** `UnfinishedAlterationTest.ForcedRecoveryFromQuarantine*` and `SecondRecoveryAdoptsNoDropFromARefusedImport`,
`UnreadableLogTest.RecoveryOutlastsLongErrorsOfALiveOrQuarantinedLog`, `DamagedSurvivorTest.JoinIsRefusedUntil*`. The tests of permanent read errors pass the option.

**Cost.** Those tablets stay unavailable until the operator decides, and so does DDL of their tables. The option needs a client of release 0.6.0, and
applies to all tablets of the call. Any unreadable block in a quarantined log refuses each tablet of that server. Retained data is still no candidate of a later recovery.

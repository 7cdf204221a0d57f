# `cluster recover` failed on a survivor that deferred applying

Found by a model that reviewed the fix for a follower's backlog and wrote none of the code, with
`deferred_apply_aborts_recovery`. That fix caused it.

**Symptom.** "The replica changed during the recovery", while the survivor's memtables were full. A repetition succeeded.

**Cause.** The recovery committed the whole log, and took for granted that one `Process()` applies it.

**Fix.** It requests its checkpoint once the last entry is applied. Forcing the entries through would exceed the memory limit.

**Test.** `SalvageRecoveryTest.RecoveryWaitsForASurvivorThatDefersApplying`.

# A join without disk space advised to stop the intact survivor

**Found by** a model that reviewed [the join with an intact survivor](read-error-condemns-survivor.md#lasting-damage) and wrote none of the code.

**Symptom.** The damaged survivor had no space for the copy. The refusal named only the intact survivor, and advised to quarantine it.

**Cause.** Every failed download was attributed to its source.

**Fix.** For ResourceExhausted, the refusal names the receiving server, and advises only to free space there.

**Test.** `DamagedSurvivorTest.JoinWithoutDiskSpaceNamesTheFullServer`.

**Cost.** None.

**Later.** [A redesign of the recovery](../decisions/recovery-retains-candidates.md) replaced this mechanism and its tests, and closed what was open here.

# A slow failed join did not show its refusal

**Found by** a model that reviewed [the join with an intact survivor](read-error-condemns-survivor.md#lasting-damage) and wrote none of the code.

**Symptom.** The copy for a join took 40 s, and the join could not repair the replica. An operator who repeated the command every 40 s always
got "the survivor did not answer", and started another copy.

**Cause.** The masters wait 15 s. Only a call that was open when the join ended got its refusal.

**Fix.** The survivor keeps the refusal by tablet, index and survivors, until it answers a call for that tablet before the call's deadline.

**Rejected.** Forgetting it at its first use: that call may time out on the join of another tablet, so two tablets could alternate forever.
Keeping it for good: read errors may end.

**Test.** `DamagedSurvivorTest.RepetitionGetsTheRefusalOfAJoinThatOutlastedItsCall`. Its first version hung the disk during the copy, which
failed the copy instead of the join.

**Cost.** One repetition can get a refusal that is outdated.

**Later.** [A redesign of the recovery](../decisions/recovery-retains-candidates.md) replaced this mechanism and its tests, and closed what was open here.

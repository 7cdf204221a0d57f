# A forced recovery deleted the parent that it had rebuilt from quarantine

**Symptom.** With automatic splits, about one seed in 500 lost acknowledged writes in `QuarantineTabletMajority`. Random manual
splits had not found it, because they stop before that scenario.

**Cause.** Two servers were quarantined after a split's entry had committed, and before either had created the children. The
recovery rebuilt the parent on a successor of one of them. That server is not among the split's voters, so it created no children.
Once the split was published, `GarbageCollector` deleted its replica as one that was excluded before the split. The second pass then derived
the children from a lagging member's older ancestor.

**Fix.** The replica on the survivor of the children's recovery record is kept, and is a source of the children although it is no member.
A first attempt that only added the source changed nothing, which is how the deletion was found.

**Test.** `SplitRecoveryTest.RowsInQuarantineArePreferredToThoseOfALaggingSurvivor`.

**Remaining limit.** A split that was published before the recovery still needs a child, or an ancestor outside of quarantine.

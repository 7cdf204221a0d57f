# An alteration skipped a tablet that a repeated recovery then rebuilt

**Found** by the history test, in one CI run: `check_ddl_atomicity` saw a write with a dropped column succeed after the
alteration had ended.

**Cause.** A first `nyala cluster recover` declared two servers lost, but rebuilt no tablet. Since the fix for
[recoveries without an end](forced-recovery-dead-ends.md), an alteration skipped every tablet without a majority, and so
also one with a remaining voter. The repeated recovery rebuilt that tablet with its old schema.

**Fix.** `TabletAlterer::IsTabletLost` is false while a tablet with lost members has a remaining voter.
`SurvivorChoiceTest.AlterationWaitsForATabletThatARepeatedRecoveryRebuilds` fails without it.

**Cost.** The alteration, or a drop of that range, waits until the recovery is repeated, as in 0.3.0.

**The same mistake elsewhere.** A tablet whose members are all lost is skipped, and a later recovery can rebuild it from a
quarantined copy. A survivor can also have missed an alteration. Either served its old schema until the masters had sent the
current one, so a write to a renamed column succeeded. The recovery's request now carries the catalog's schema, and the group is
founded with it. `SurvivorChoiceTest.TabletThatAnAlterationSkippedNeverServesItsOldSchema` fails without that.

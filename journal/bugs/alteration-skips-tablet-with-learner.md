# An alteration skipped a tablet with one voter and one learner

A model that reviewed the fixes of the recoveries, and wrote none of the code, saw it in the code.

**Symptom.** In the simulator, the only voter of a rebuilt tablet restarted while a learner was being added. A new column
never reached the tablet, and its scans timed out. A seal would have been skipped likewise.

**Cause.** `TabletAlterer::IsTabletLost` compared the remaining voters with a majority of all final members. With the
learner that is two, so the tablet counted as lost whenever it had no leader.

**Fix.** The majority is that of the voters.

**Test.** `SurvivorChoiceTest.AlterationWaitsForTheOnlyVoterOfARebuiltTabletWithALearner`. A plain restart elects the voter
too soon to show it, so the test also holds its disk.

**Cost.** None.

# A recovery of the masters turned `auto_split` on again

**Found by** an independent model tester.

**Symptom.** `alter(auto_split=False)` followed the copy of the catalog. The recovery reported nothing, and the table split within
seconds, which locks out clients of 0.5.0 and cannot be undone.

**Cause.** The tablets do not store the setting, and the recovery kept the copy's.

**Fix.** The recovery turns it off in all tables, and names those that have it in the copy.

**Cost.** The operator sets it again after each recovery.

**Test.** `MasterRecoveryTest.AutomaticSplitsOfTheCopyAreOffUntilTheyAreSetAgain`.

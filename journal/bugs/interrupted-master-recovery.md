# An interrupted `master recover` could not be repeated

**Found** by an independent model tester, on real processes.

**Symptom.** After Ctrl-C between the creation of the new group and the addition of the last master, the repetition said that the group needed no
recovery. The group kept one or two masters, and the findings were lost.

**Cause.** The command adds the masters only after a successful recovery call, and that call refused every group with a majority.

**Fix.** The call succeeds without a change if a recovered group has only some of the listed masters, and no other. The master logs the findings.

**Test.** `InterruptedMasterRecoveryTest`. **Cost.** None.

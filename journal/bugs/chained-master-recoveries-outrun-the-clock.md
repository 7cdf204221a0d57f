# `cluster recover` never succeeded after repeated recoveries of the masters

**Found** by an independent model tester, on real processes.

**Symptom.** After two recoveries from the current catalog and one from an older backup, a survivor refused every request as superseded.

**Cause.** A new group started at the greater of the copy's index and the time in microseconds, plus 2^32. Each recovery of a recovered copy
added another 72 minutes, so a later one from an older copy had a lower index and term.

**Fix.** Survivors, and the lists of masters, compare indexes only within a master epoch. Requests of earlier epochs are refused anyway.

**Tried and undone.** Starting the group at the time plus 2^32, or just above the copy. The script passed, but the gap is what keeps a master from
deleting the quarantined catalog from before a recovery.

**Test.** `CatalogRecoveryTest.SurvivorComparesCatalogIndexesOnlyWithinAnEpoch`. **Cost.** None.

**Open.** By reading, a further recovery within those hours may prefer the quarantined copy of the chain, whose term is higher, to the current catalog.

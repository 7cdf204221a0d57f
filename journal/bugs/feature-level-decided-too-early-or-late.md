# Two clients' decisions about the feature level

**Found by.** Independent model testers.

| Symptom | Cause | Fix |
|---|---|---|
| After an upgrade was finalized, a running client's conditional write failed with "upgrade every server" while no master answered | A failed check of the schema let the cached level decide, as it does for values | Such a write waits like one with unknown columns, and then gives `Unavailable` |
| A split table could not be restored into a cluster of 0.5.0, which is the documented way back | The restore ignored only the refusal of an unfinalized cluster. A real 0.5.0 lacks the method. | The restore asks for the level first |

**Tests.** `EarlierMasterTest.CachedFeatureLevelRefusesNoConditionalWrite`. The second case needs the real earlier server, and was checked with that by hand.

# Other DDL stopped rolling ranges, their expiry, and splits

**Found** by an independent model tester, with 32 clients that created and dropped tables. A search for the same mistake found the second and third rows. The last was a known issue.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| DDL of other tables without a pause | One decision is in flight at a time, and waiting calls always came first | Calls and rolling ranges take turns | `ContinuousDdlTest.OtherTablesStopNoRollingRange` |
| Alterations of the rolling table itself | It was busy at every check | A due table is checked again as its operation ends | `AlterationsOfTheTableStopNoRollingRange` |
| Any such DDL, and a split | Splits came after DDL | They take turns too | `OtherTablesStopNoSplit` |
| An alteration lacks a tablet's majority | Only an addition could suspend it | From feature level 5, so can the drop of expired ranges that are available, that it keeps, and whose retention it does not change | `RollingOutageTest.RangesExpireWhile*`, `UnfinishedAlterationThatRaisesTheRetentionLosesNoRange` |

**A wrong first version** let such a drop also suspend another drop that only waited its second for a silent server. Ranges of 1 s then came late
(`UnavailableTabletOfAnotherTableDelaysNoShortRange`). The drop now needs a blocked operation, and 5 s of future ranges.

**A second one** stopped the additions if an expired range lost its majority just as its drop had suspended an operation, as a model tester showed. Suspensions do not nest, so the next addition now merges
that drop into the suspended operation (`RangesAreAddedWhileAnExpiryBesideAnAlterationWaitsToo`).

**Cost.** That operation then also waits for the expired range.

**Not fixed.** A user's later DDL still waits for the unfinished alteration, for [the same reasons](timed-out-rename-of-rolling-table.md).

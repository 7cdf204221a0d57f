# A waiting rename with `stop_rolling` stopped the ranges before it took effect

**Found** by a model that tested the operator's tools and wrote none of the code, with `rename_with_stop_rolling_stops_ranges_early`.
The table still reported its policy, but rejected current rows.

**Cause.** `ReassignAliasFirst` tested the target's policy, although the current one applies while the rename waits.

**Fix.** It tests the current one. A rename without new ranges is suspended instead; see `timed-out-rename-of-rolling-table.md`.

**Test.** `RollingTableRenameTest.RangesRollUntilTheRenameThatStopsThemTakesEffect`, for a rename without new ranges. It has no cost.

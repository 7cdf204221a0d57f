# A rename that waited for another table stopped its own table's rolling ranges

Found by a model that reviewed the client's fixes and wrote none of the code, with `waiting_rename_stops_rolling_ranges`. The
reassignment of a former name within the operation caused it.

**Symptom.** A healthy table rejected current rows while the previous table of its new name had an unavailable tablet.

**Cause.** The rename waited in `CREATING`, the one stage that is not suspended for rolling ranges.

**Fix.** The rename of a table with rolling ranges begins only after the reassignment, as in 0.3.0.

**Test.** `ReusedTableNameTest.RenameThatWaitsForAnotherTableStopsNoRollingRange`.
**Cost.** If such a rename times out, the reassignment can stay behind, and the other table's old handles refuse writes.

# After a recovery of the masters, a repeated scan gave other rows

Found by two models that tested histories and the catalog and wrote none of the code, with
`master_recover_forgets_dropped_range` and `recovery_forgets_name_and_range_history`.

**Symptom.** A scan at an old timestamp lacked the rows of a range that was added and dropped after the copy. After a
rename was repeated, it gave the rows of another table.

**Cause.** The recovery compared end states, and a range or a table that came and went leaves none.

**Fix.** The drop of a range that is newer than a kept one is recorded in one kept tablet. If a recovery finds such a
record, or cannot rule one out, it records the gaps between the surviving ranges as dropped.
The catalog keeps the recovery's timestamp, and a later rename hides the history before it.
`CompleteNameHistory` no longer lowers the minimum scan timestamp. An undone exchange of two names was already
refused, since it raises both schema versions.

**Rejected.** The first version recorded the gaps of every table, and so refused old scans of tables that were never
altered. Raising the schema version with each drop needs no new format, but makes every client ask the masters.

**Tests.** `MasterRecoveryTest.ScanOverARangeThatWasAddedAndDroppedAfterTheCopyFails`,
`NameThatPassedToAnotherTableAfterTheCopyIsRefused`, `NameHistoryTest.*`.

**Cost.** A tablet command and a snapshot format of feature level 3. Such a drop needs one kept tablet with a majority.
With a copy from a lower level, or while a tablet of the table has no majority, a table with a forgotten range cannot
be told from an unaltered one. Its scans from before the recovery then fail if they cover a gap.

**Review.** Found by a model that reviewed the fixes of the recoveries and wrote none of the code, with 
`range_drop_needs_other_range`, which was [fixed later](range-drop-needs-other-range.md). The drop of a healthy range waits, after its seal, while no kept
tablet has a leader; 0.3.0 finished it. Skipping the record would bring back the wrong scan, since a later recovery takes
a missing record as proof. Writing it later needs a list of owed records in the catalog, which is what a recovery has lost.
So the right answer is kept, and docs/guarantees.md states the wait. The review also restored the test's old scan of a
table without ranges.

# After a recovery of the masters, a repeated scan gave other rows

Found by two models that tested histories and the catalog and wrote none of the code, with
`master_recover_forgets_dropped_range` and `recovery_forgets_name_and_range_history`.

**Symptom.** A scan at an old timestamp lacked the rows of a range that was added and dropped after the copy. After a
rename was repeated, it gave the rows of another table.

**Cause.** The recovery compared end states, and a range or a table that came and went leaves none.

**Fix.** Such a range can only have been in a gap between the surviving ranges, so the recovery records the gaps as
dropped. The catalog keeps the recovery's timestamp, and a later rename hides the history before it.
`CompleteNameHistory` no longer lowers the minimum scan timestamp. An undone exchange of two names was already
refused, since it raises both schema versions.

**Tests.** `MasterRecoveryTest.ScanOverARangeThatWasAddedAndDroppedAfterTheCopyFails`,
`NameThatPassedToAnotherTableAfterTheCopyIsRefused`, `NameHistoryTest.*`.

**Cost.** A scan from before the recovery that covers a gap fails, even if the table was never altered.

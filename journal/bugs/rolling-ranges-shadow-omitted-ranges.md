# Empty ranges hid the ranges that a recovery had omitted

Found by a model that reviewed the fixes of the recoveries and wrote none of the code, with 
`rolling_ranges_shadow_omitted_ranges`.

**Symptom.** After a repeated recovery of the masters, a table with rolling ranges had 50 of 200 rows.

**Cause.** After the first recovery, the masters filled the omitted time with empty ranges. The repetition preferred
them, since the copy listed them and their IDs were higher.

**Fix.** `RemoveEmptyReplacements` discards a listed range if a majority of each of its tablets is empty, and an
overlapping range with rows is complete and unsealed. Its tablets stay on their servers.

**Rejected.** Stopping rolling ranges after such a recovery would refuse new rows until an operator acts.

**Tests.** `RepeatedRecoveryTest.OmittedRangeReplacesAnEmptyRange`, `OmittedRangeDoesNotReplaceARangeWithRows`.

**Open.** If both ranges have rows, the listed one stays, and the command reports the other's tablets. Nothing can merge
them. A first write to the empty range during the repetition is left out with it.

**Superseded** by `master-recovery-needs-every-server.md`, which removes the open cases and replaces the tests.

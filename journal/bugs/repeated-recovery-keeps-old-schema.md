# A range that a repeated recovery brought back kept its old schema

Found by a model that reviewed the fixes of the recoveries and wrote none of the code, with 
`repeated_recovery_keeps_old_schema`.

**Symptom.** A recovery of the masters omitted a range, a column was added, and the repetition brought the range back.
Every scan of the table then timed out.

**Cause.** The recovery sent the schema again if a tablet had a newer one, but not if a tablet had an older one.

**Fix.** It also does so if it adds a range, and a replica of the table has an older schema. Doing so for every added
range would block a table's DDL, and its rolling ranges, while any tablet is unavailable.

**Test.** `RepeatedRecoveryTest.OmittedRangeGetsTheCurrentSchema`.

**Cost.** Such a table takes no DDL until each tablet has the schema.

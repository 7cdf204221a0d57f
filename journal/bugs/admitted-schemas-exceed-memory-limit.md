# The masters admitted more schemas than the servers could hold

**Found** by a model that tested the documented limits and wrote none of the code.

**Symptom.** 1,311 tables of 1,000 columns were admitted, and idle servers with a limit of 128 MiB held 238 MiB.

**Cause.** The estimate was four times the encoded schema. A column with a short name is encoded in 12 bytes, and decoded in 140.
A server also decodes the schema once for each bucket count of the table's ranges.

**Fix.** The estimate adds 176 bytes for each column, and counts each bucket count.

**Test.** `DdlLimitsTest.DecodedColumnsCountAgainstTheServersMemory`.

**Result.** 295 such tables are admitted, and the idle servers hold 64 to 74 MiB. The report's 6,000 altered tables of 61 columns were not run again.

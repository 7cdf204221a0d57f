# Recoveries from a copy without a timestamp overflowed the schema numbers

**Found** by a model that reviewed the fix in `second-recovery-repeats-schema-numbers.md` and wrote none of the code.

**Symptom.** After three recoveries from a copy that was taken before any tablet server had joined, a lost column and a later one had the
same ID. The later one showed the other's values.

**Cause.** Such a copy has the timestamp 0, so each recovery added an age of 1.8e9 s to a number of 32 bits.

**Fix.** The age counts modulo 1,000,000 s, and only if a known number has reached the time (`later-recovery-reserves-lower-schema-number.md`).

**Rejected.** With an age of 0, two recoveries from that copy could reserve the same number.

**Test.** `CatalogReconciliationTest.CopyWithoutATimestampDoesNotOverflowTheSchemaNumbers` fails without it.

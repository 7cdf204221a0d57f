# An import rounded exact decimals of 16 digits

**Found by.** An independent model tester, as a regression of the tolerance for SQLite's misrounded floats.

**Symptom.** `--create` made 1,000 values of a `DECIMAL(16,15)` a float column, and changed the last digit of 102, with exit status 0.

**Cause.** Up to a quarter of the long numbers could differ from their float, since over half of all exact decimals were thought to. That holds for 17 digits. With 16, a tenth do.

**Fix.** Only numbers of 17 digits count as evidence that a program has printed floats.

**Test.** `test_many_exact_decimals_keep_their_last_digits`.

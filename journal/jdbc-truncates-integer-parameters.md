# JDBC truncates a number that an integer parameter cannot hold

**Found by** a model that tested the product.

**Symptom.** For `CAST(? AS INTEGER)`, `setDouble(1, 2.5)` gives 2 and `setLong(1, 4294967303L)` gives 7, without an error.

**Cause.** Apparently Arrow's driver, which converts each value to the parameter's announced type before it sends it. Its
source was not read.

**Not fixed,** and no fix was tried. The README and `docs/flight-sql.md` describe it.

**Test.** `JdbcDriverTest.knownIssueIntegerParameterTruncatesOtherNumbers` asserts the wrong values, so it fails once they are refused.

# Spark wrote null for `DEFAULT`

**Found by.** An independent model tester, with `spark_default_keyword_stores_null`.

**Cause.** The connector's columns declare no defaults, so Spark resolved the keyword to null.

**Fix.** The keyword is refused, with the advice to omit the column. Declaring the defaults was rejected: Spark would then also fill them into the columns that
an `INSERT` omits, which must keep their stored values.

**Test.** `NyalaDataSourceTest.defaultKeywordIsRefused`.

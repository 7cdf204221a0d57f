# Spark refused an insert into a column named `operation`

**Found by.** A model; it was reported as a remaining bug of the Spark connector.

**Symptom.** `INSERT INTO view WITH (...) (id, operation) VALUES ...` failed with "Spark ignores the option operation".

**Cause.** A regular expression searched the whole `INSERT` clause for the option, and matched the column list.

**Fix.** The expression is removed. It covered `IDENTIFIER(...)` and sessions without the extension, and the check of the
parsed options [now covers both](spark-text-view-ignores-timestamp.md).

**Test.** `NyalaDataSourceTest.columnNamedOperationIsNotAnOption`.

**Cost.** None.

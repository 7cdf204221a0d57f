# Spark refused `min` and `max` of a view's `VARCHAR` column

**Finder.** A model that tested the Spark connector and wrote none of the code.

**Symptom.** On a temporary view that declares a string column as `VARCHAR`, `min`, `max` and a pushed `GROUP BY` failed
with an error about the column's type.

**Cause.** The result type of a pushed aggregation kept `VARCHAR`, and the reader compares it with the stored `STRING`.
[The fix for filters](spark-filters-replaced-column.md) had replaced the type only for operands.

**Fix.** The scan builder replaces it once, for all uses. This has no cost.

**Test.** `columnWithDeclaredLengthIsFiltered`, whose `max` fails without the fix.

**Not changed.** A catalog table's `CHAR(3)` is a `STRING`, so its values are not padded as Parquet's are. Passing the
declared type on would also pad the keys that existing programs write, and their upserts would then create other rows.

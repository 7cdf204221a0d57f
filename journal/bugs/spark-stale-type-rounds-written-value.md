# A Spark write rounded values to a replaced column's former type

**Found by.** An independent model tester.

**Symptom.** `spark_stale_type_changes_written_value`: a write of 1.234 through an older view or catalog table stored 1.200.

**Cause.** Spark casts a query to the target's stored types, and the check of types visited only the tables that a query reads.

**Fix.** The driver checks the types of the written columns, except for `save()` and create-as-select, which cast nothing. It gives the
tasks the IDs of the table and the columns, which they check before their first row and after their last. That also fails a job whose
table is replaced, which used to divide its rows between two tables.

**Tests.** `NyalaDataSourceTest.writeOfColumnWithAnotherTypeIsRefused` and `taskFailsIfItsTargetIsReplacedDuringTheWrite`.

**Cost.** The driver opens the table twice more for a write. A table that is declared with other types than the stored ones is now refused
for writes, as it was for reads.

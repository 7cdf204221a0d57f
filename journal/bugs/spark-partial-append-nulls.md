# A Spark append erased the columns that it lacked

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** `spark_partial_append_nulls`: `writeTo().append()`, `saveAsTable`, `INSERT ... BY NAME` and `INSERT`
with a column list set the other columns to null. Only `save()` kept them.

**Cause.** Spark's analyzer projects the query to the table's columns, with null for a missing one, before the
connector sees the schema.

**Fix.** `AppendRule` finds those constant nulls in the analyzer's projection, and the write leaves their columns
out. An explicit null is a column reference in that projection, and is written. A batch write fails if the rule has
not run.

**Tests.** `NyalaDataSourceTest.everyKindOfAppendKeepsOmittedColumns`.

**Cost.** Such appends are now partial upserts, which read the stored row. The rule depends on the shape of Spark
4.3's analyzed plan.

## Rejected

- `ACCEPT_ANY_SCHEMA` turns off Spark's casts, and the connector cannot tell a positional `INSERT` from one by name.
- Declaring the columns `NOT NULL` refuses the append, but also every explicit null, and misleads the optimizer.

## Review

A model that read this fix and wrote none of it found `spark_explicit_null_not_written`: if the last `select` gave
every column metadata, the rule took it for the analyzer's projection and dropped its constant null. The metadata
cannot tell them apart, since a user's can be empty too. Expression IDs can: a `DataFrame` is analyzed before the
target is resolved, and the analyzer projects afterwards. Test: `explicitNullWithMetadataIsWritten`.

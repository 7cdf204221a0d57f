# Spark discarded the options `operation` and `timestamp`

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** `spark_operation_option_ignored`: `insertInto` and `INSERT INTO view WITH (...)` ran `insert_ignore`
and `delete` as upserts. `spark_timestamp_option_ignored`: a read of a temporary view with `timestamp` gave the
latest rows.

**Cause.** Spark drops a statement's options when it resolves a temporary view. Without `format("nyala")`,
`DataFrameWriter.insertIntoCommand` builds a plan that has no options at all.

**Fix.** All three are refused. `AppendRule` finds the option in the text of the `INSERT` clause. It refuses every
positional append without SQL text that has no `operation`, because a lost option looks the same as none; a first
version only documented that. `ViewOptionsCheck`, which Spark loads as a service, sees a read's options before the
view is resolved. The executing query's unresolved plan was no alternative, since a derived `DataFrame` has only the
resolved one.

**Tests.** `NyalaDataSourceTest.insertIgnoreKeepsExistingRows` and `timestampInReadOfViewIsRefused`.

**Cost.** A plain `insertInto` now needs a format and an option. `timestamp` is still ignored for a view that is
defined by SQL text, and if the jar was added after the session started.

## Review

A model that read this fix and wrote none of it found `spark_create_table_append_refused`: `saveAsTable` of a new
name, `writeTo().create()` and `CREATE TABLE AS SELECT` also append by position without SQL text, and were refused.
They keep their options, but their plan is that of `insertInto`, so `AppendRule` recognizes them by the call stack.
Test: `createAsSelectAppendsWithItsOptions`.

It also asked to accept `insertInto` without any option. That stays refused: Spark builds the same plan for it as for
one with `operation=delete`, and the `DataFrameWriter` is not reachable, so accepting one turns the other into an upsert.

[spark-text-view-ignores-timestamp.md](spark-text-view-ignores-timestamp.md) fixes what remained of `timestamp`.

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

# A write to a Spark view lost explicit nulls and the option `operation`

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** `spark_view_drops_explicit_null`: `writeTo(view).append()` kept the old value for a constant null, if the
last `select` gave every column metadata. `spark_view_ignores_operation`: `INSERT INTO view WITH (operation ...)` ran as
an upsert if the value was a parameter or followed a comment. `WITH ('table' = ...)` was ignored too.

**Cause.** `AppendRule` told the analyzer's aliases from a `DataFrame`'s by their IDs, but a view keeps the IDs from
its creation. The option was found by a regular expression that accepted what it did not match.

**Fix.** `ViewOptionsCheck` runs before the target is resolved. It tags the query's own aliases, and compares the parsed
options `masters`, `table`, `timestamp` and `operation` with the view's. The regular expression remains for
`IDENTIFIER(...)` and for sessions without the extension, and refuses a value that it cannot read. Such a session also
refuses a `DataFrame` that seems to lack columns of a view.

**Failed attempt.** `AppendData.writeOptions` does not show that a catalog table has received the options of `WITH`.

**Tests.** `NyalaDataSourceTest.explicitNullWithMetadataIsWritten`, `optionsThatViewDiscardsAreRefused` and
`runningSessionGetsTheExtension`.

**Cost.** Only the refusals.

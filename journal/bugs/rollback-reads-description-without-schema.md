# After a rollback, 0.5.0 reads a cached description without its schema

**Open.** An outage; no wrong answer was seen.

**Found by** an independent model tester, with the programs of both releases.

**How it showed.** A table with a default value was altered, and the cluster was upgraded and rolled back before the finalization. With the masters down, a client that
had been idle during the alteration got `Unavailable` for every write and get of that table. Both succeeded without the upgrade, and without the default.

**Cause.** `TableInfoCache` replaces a schema that has a default by `omitted_schema_version` at any feature level, so that the default does not outlast a purge. It also
rewrites the file `table-descriptions` at its first start. Release 0.5.0 ignores that field, and holds a description without a schema. By the code, only the table's next
alteration replaces it, since a description of the same version is ignored.

| Possible fix | Risk |
|---|---|
| Omit schemas only from feature level 5, which a purge needs too | The cache must learn the level and rewrite its file when that rises. A server that is down meanwhile keeps a purged default until it learns of it. |
| Below level 5, leave such a description out of the file | A restart forgets it, so the same client fails if the masters are down by then. |

**Test.** `RollbackDescriptionTest.KnownIssueSchemaWithADefaultIsOmittedBeforeTheFinalization` is the expected failure. The simulator cannot run 0.5.0, so it checks the file at
feature level 4. The control is `SchemaWithoutADefaultIsStored`.

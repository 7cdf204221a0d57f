# After a recovery of the masters, two schemas had the same version

Found by a model that tested the operator's tools and wrote none of the code, with `recovery_reuses_schema_version`.

**Symptom.** A column was added after the copy, and the table's servers were down during `master recover`. When they
returned, scans failed. The next added column showed the lost one's values as another type.

**Cause.** The catalog kept the copy's schema, and nothing compared it with the tablets' later.

**Fix.** If no tablet of a table answers with a majority, the recovery leaves an operation that sends the schema
again, and so keeps other DDL out. A tablet with a higher version answers with its schema, which the catalog takes.

**Rejected.** A gap in the schema version makes the tablet treat the lost column as dropped.

**Test.** `MasterRecoveryTest.AlterationThatOnlyASilentServerKnewReturnsWithIt`. **Cost.** A new field of a catalog
command, so it needs feature level 3. An alteration that was unfinished, and had reached only tablets on silent
servers, is not noticed if another tablet of the table answers.

# A second recovery, or a rollback of the catalog, reused IDs

Found by models that tested the catalog and durability and wrote none of the code, with
`second_recovery_reuses_versions_and_ids` and `catalog_rollback_reuses_table_id`.

**Symptom.** After two recoveries from one backup, a running client ignored a new range, and its handle of a dropped
table wrote to a new one. After the rollback of a sole master, a new table had the rows of a forgotten one.

**Cause.** A recovery added a constant to the copy's numbers. A master assigned IDs that servers were reporting, and
a server took any existing replica for the one that it was asked to create.

**Fix.** A recovery continues IDs, table versions, the term and the index from the time in microseconds. A leader
that is reported a tablet ID which it has not assigned stops acting, confirms its leadership, and quarantines its
catalog; `master recover` then finds the table. A server refuses to create a tablet that it has with rows, or with
another table, partition or schema.

**Rejected.** The server's refusal alone makes the creation hang, and the drop of that unfinished table would delete
the forgotten one. Skipping the reported IDs leaves a table missing without any error.

**Tests.** `MasterRecoveryTest.SecondRecoveryFromTheSameCopyReusesNoIdOrVersion`, `CatalogRollbackTest.*`,
`CreationTest.*`. **Cost.** An ID from after a recovery takes 8 bytes as a varint, instead of 4.

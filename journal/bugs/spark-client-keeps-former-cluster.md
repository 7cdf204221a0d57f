# Spark's shared client outlived its cluster

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** `spark_client_keeps_former_cluster`: after a cluster was rebuilt at the same addresses, every new
`load()` failed.

**Cause.** A client keeps its first cluster ID and certificate, and `TableAddress` kept one client per process for
good.

**Fix.** `PERMISSION_DENIED` discards the shared client. Opening a table or token is repeated once with a new one; a
failed read is left to Spark's task retry.

**Tests.** `NyalaDataSourceTest.refusedSharedClientIsReplaced`, with a replaced certificate.

**Cost.** A refused call is tried twice.

# A closed Java client kept its thread and file descriptors

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** `java_closed_clients_abort_jvm`: after about 1,000 closed clients, the JVM aborted at its thread limit.
A Spark job with 6,000 write tasks ran out of file descriptors.

**Cause.** The native handles of a `Table` own the client's loop, and only a garbage collection freed them. The
failure to start a thread was an exception that crossed the C interface.

**Fix.** `Client.close` frees the handles of its tables and writers. A thread that cannot start is an error status.

**Tests.** `ClientTest.closeFreesTheClientWhileItsTablesAreReachable`.

**Cost.** After the close, a table's `getSchema` and other local getters throw too. An unclosed scanner, or a write
whose result is unread or unknown, still keeps the thread until it is collected.

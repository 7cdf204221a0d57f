# Closing a client left a scan's read blocked forever

**Found by.** Two models that tested the clients and the connectors, and wrote none of the code.

**Symptom.** `close_during_scan_read` and `java_close_hangs_scan`: a thread that waited for the next batch never
returned after another thread had closed the client.

**Cause.** A close cancels operations by destroying the core, and with it their promises. The promise of a read was
stored in the scan, which the user's `Scanner` keeps alive, while its timeout's timer went with the core.

**Fix.** `ClientHost` owns the promises of pending reads, and destroys them with the core. A merged scan's callback no
longer owns the merged scan, which was a reference cycle after a close.

**Tests.** `PublicApiTest.CloseEndsPendingBatchReads`.

**Cost.** One list node for each batch. Java's reads still ignore interrupts, but end at their timeout or a close.

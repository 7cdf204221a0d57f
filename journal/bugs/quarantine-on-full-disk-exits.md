# A server exited after it had quarantined its data on a full disk

**Found by** simulator seed 7703886. A damaged log could not be rebuilt for lack of space, so the server quarantined it, and then
exited with `RESOURCE_EXHAUSTED`. No recovery could read the quarantined replicas while it was down.

**Cause.** Only a log that already had files could defer the creation of its next one to the first sync.

**Fix.** An empty log does so too. The server runs, and syncs nothing until it has space.

**Not covered.** If the disk and the server's reserve cannot even hold three empty directories, the start still exits with that error, and
succeeds once there is space. Deferring those too would need a check in every user of `current/`.

**Test.** `LogRebuildTest.QuarantineOnAFullDiskWaitsForSpace`.

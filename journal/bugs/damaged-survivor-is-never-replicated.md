# A tablet that was rebuilt from a damaged survivor kept one replica

**Found by** a model that tested the operator's tools and wrote none of the code (`catalog/damaged_survivor_is_never_replicated`).

**Symptom.** After the recovery, the tablet acknowledged new writes on one disk without end.

**Cause.** A corrupt replica served no copy, and the masters planned no repair for a tablet without an intact voter.

**Fix.** The masters add voters to such a tablet up to its replication factor, and a corrupt leader serves their copies. The receiver
records the original checksums, so the copy fails them like its source, also after a restart, and never counts as intact. Blocks
that give read errors are sent as zeros once the replica has been corrupt for 30 s. If they become readable on the source, the
copies are restored from it. A read error in such a copy now marks the source as corrupt; before, only the scrub or a client's read did.

**Rejected designs.** Replacing a dead voter in the same way would delete its replica when it returns, and that may be the only intact
one. Dropping the damaged block would make its rows absent, or older versions current, without an error.

**Tests.** `DamagedSurvivorTest.SoleSurvivorWithAChecksumMismatchIsReplicated` and `SoleSurvivorWithAReadErrorIsReplicated`.

**Cost.** The tablet still counts as unavailable and is not compacted, even after its damaged rows are overwritten. A voter that is lost,
or falls behind the log, is not replaced; writes then need the others. Restoring the table ends that.

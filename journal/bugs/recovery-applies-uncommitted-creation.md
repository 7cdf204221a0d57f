# A recovery of the masters gave a table the name and columns of one that never existed

Found by a model that tested durability and wrote none of the code, with `recovery_applies_uncommitted_creation`.

**Symptom.** The copy came from a deposed leader, whose last entry was a creation that never committed. The next
leader had given the same IDs to another table, whose values were then read as other types.

**Cause.** The copy includes unapplied entries, because they may be committed, and the recovery trusted all of them.

**Fix.** A leader proposes each step of an operation only after it has applied the previous one. So only the last
step is in doubt. A creation counts only if one of its tablets was placed, and otherwise the table is
`recovered_<table ID>`. The placements of an unfinished operation never count: table, range and members come from
the replicas. That also closed a worse case, found while reading: an uncommitted second placement of a slot made the
first tablet count as dropped, and its rows were deleted.

**Rejected.** Comparing the schemas misses two tables with equal columns. The stored commit index lags, so it would
discard committed DDL.

**Tests.** `MasterRecoveryTest.CreationThatADeposedLeaderNeverCommittedNamesNoTable`,
`CatalogReconciliationTest.Uncommitted*`. **Cost.** A table loses its name if the copy ends between the start of its
creation and its first placement.

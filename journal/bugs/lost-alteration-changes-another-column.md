# A write that was encoded for a lost alteration changed another column

**Found** by a model that reviewed the fixes of the masters' recovery and wrote none of that code.

**Symptom.** An alteration replaced the column `value` by `price`, and reached a client but no tablet. A recovery of the
masters lost it. That client's requests then timed out until it refreshed the table. A write of `price` that was queued during
the refresh was acknowledged, and stored in `value`.

**Cause.** The client assumed that schema versions only rise. It encoded rows again only for a higher version, but labelled each
batch with the current one. It also retried `SCHEMA_NOT_YET_APPLIED` without asking the masters.

**Fix.** Rows are encoded again for any other version. After eight failures of a call, that error refreshes the description.

**Tests.** `LostAlterationTest.QueuedWriteChangesNoOtherColumn` and `ClientAdoptsTheRecoveredSchema` fail without it.

**Cost.** While a tablet lags behind an alteration, each waiting client has at most one call to the masters in flight.

**Open.** A request that was already sent keeps its schema version until its timeout; the second test has the expected failure.
No fix of that was attempted. Clients of earlier releases keep both bugs.

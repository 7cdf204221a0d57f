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
No fix of that was attempted.

## Clients of release 0.3.0

**Found** by a model's review of this entry, and then shown with a build of that release against servers of 0.6.0: its queued write of `price` was acknowledged,
and stored in `value`.

**Fix.** A tablet server that has a master epoch refuses the new writes of a client without `accepts_encoded_row_errors`, which came with the fix above
in release 0.4.0. The refusal follows the check of the retry records, so an applied write keeps its outcome. With it, the same run left `value` unchanged.

**Rejected.** A recovery could raise every table's schema version, which all clients follow. But a quarantined replica's later schema would then count as an
older one, and its import would discard the columns that only it has.

**Test.** `ExactlyOnceTest.RecoveryOfTheMastersEndsTheNewWritesOfRelease03`.

**Cost.** Such clients cannot write to a recovered cluster, even those that start later. A restore of all disks leaves no epoch, and so is not covered.

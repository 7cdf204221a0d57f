# One unavailable tablet stopped the rolling ranges

Found by a model that tested faults and wrote none of the code, with `expired_range_stops_rolling`.

**Symptom.** A range without a majority expired. No range was added afterwards, so the table rejected all current rows.

**Cause.** A table had one operation at a time, and the expiry waited for the seal. Any alteration that waits for a tablet did the same.

**Fix.** An expiry leaves out the unavailable ranges. That alone misses a failure during the expiry, and users' alterations. So from
feature level 3, due ranges suspend an operation that waits for an unavailable tablet. Its target then gains the added ranges, and its
stage starts again and gives them its schema.

**Rejected,** by reasoning. Suspending every operation: with an interval of 1 s, a stage of 1 s would never finish.

**Tests.** `RollingOutageTest.*`, `CatalogTest.SuspendedOperationSurvivesASnapshotAndKeepsTheAddedRange`.

**Cost.** An unavailable range outlives its retention. Behind a waiting alteration, ranges are added but do not expire.

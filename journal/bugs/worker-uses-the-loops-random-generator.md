# A worker drew from the loop's random generator

**Found by** ThreadSanitizer, in 4 of 32 runs of `test_each_tablet_recovers_from_its_most_recent_replica[True]`, when a model
measured why CI fails by chance.

**Symptom.** A data race on `SystemRandom::remaining_count_` during `nyala cluster recover`. No wrong result was seen. By reading, a
lost update can underflow that count, after which IDs and checksum salts come from outside the buffer.

**Cause.** `QuarantineStore` opens a quarantined directory's `ExtentStore` on a worker, and the store's constructor drew its first
file ID from `Runtime::random`, which belongs to the loop.

**Fix.** Those stores create no file, so `ExtentStore::OpenForReading` draws nothing. It costs nothing.

**Rejected.** A mutex in `SystemRandom` also ended the reports (0 of 84 runs). It would have hidden the broken contract, and have
taken a lock for each retry delay.

**Test.** The simulator runs one task at a time, so it could not see the race. It now aborts when a worker, or a task of
`RunInParallel`, uses `Runtime::random`. The quarantine tests of `recovery_test` abort without the fix, and the other tests and
seeds show no second such use.

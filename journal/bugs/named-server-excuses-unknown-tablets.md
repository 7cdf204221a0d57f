# Any name in `--lost` let a recovery replace tablets of an unknown server

**Found** by a model's review. `BucketOnAnUnknownServer*` had asserted it.

**Symptom.** A range with rows lacked a bucket, which was on a silent server that no other one knew. `nyala master recover` refused that only until
`--lost` named any server, such as a retired one. It then replaced the bucket by an empty tablet.

**Cause.** No copy and no replica says where a tablet is that was created after the copy. The recovery took any lost server for the explanation.

**Fix.** Each such table needs its own name in `--lost`, `table-<ID>`, which the refusal lists. A tablet whose members are known and lost needs none.

**Rejected.** To refuse only while fewer servers are lost than the replication factor. A server is unknown only if its witnesses are silent too, and those are then
named. A separate option would have left the clients of release 0.5.0 without a way past the refusal.

**Tests.** `CatalogReconciliationTest.BucketOnAnUnknownServerIsAwaitedUntilItsTableIsNamed`, `LostBucketTest.BucketsOfANamedServer*`.

**Cost.** One more run of the command when such tablets are really lost.

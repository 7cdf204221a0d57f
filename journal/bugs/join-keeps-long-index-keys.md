# A join wrote long keys into its indexes

**Found by** a model that read the [join of damaged survivors](damaged-survivors-are-deleted.md).

**Symptom.** With keys that share a long prefix, a joined segment's index was as large as before [their truncation](long-keys-exceed-memory-limit.md).
Reads load it whole, so the server could exceed its memory limit until a compaction. No answer was wrong.

**Cause.** The join used `StorageOptions::segment` instead of `GetSegmentOptions()`.

**Fix.** `PrepareJoin()` gets those options on the loop, and passes them to the worker.

**Tests.** `TabletStoreTest.IndexOfKeysWithLongPrefixesIsSmallFromFeatureLevel3` fails without it.
`StorageModelTest.JoinedReplicasMatchTheModel` now also joins segments with truncated keys. **Cost.** None.

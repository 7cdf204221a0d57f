# The first hash bucket never freed deleted rows

**Found by** a model that tested storage and wrote none of the code (`storage/first_hash_bucket_keeps_garbage`).

**Symptom.** An emptied table with four hash buckets kept one tablet's rows.

**Cause.** The key sketch took its rank from the bits of the hash that also select the bucket, so it estimated four times
as many keys in bucket 0.

**Fix.** The sketch is gone; see [the measurement](garbage-keeps-disk-full.md) that replaces it. Another hash would have
left the sketches of existing segments wrong.

**Test.** `TabletStoreTest.FirstHashBucketFreesDeletedRows`.

**Not done.** Key filters select their word by the same bits, which costs lookups time but no answer.

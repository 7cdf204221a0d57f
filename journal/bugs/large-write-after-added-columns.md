# A stale client's batch was rejected for its size after columns were added

Found by a model that tested the clients and wrote none of the code, with `large_write_after_added_columns`.

**Cause.** A batch was filled by the sizes of the former encoding, and a run of rows was never split, so 2 MiB could grow beyond the limit of 64 MiB.

**Fix.** `StartBatch` uses the new sizes, and splits a run that exceeds a batch.

**Test.** `StaleCacheTest.SplitsABatchThatANewEncodingHasEnlarged`. **Cost.** None.

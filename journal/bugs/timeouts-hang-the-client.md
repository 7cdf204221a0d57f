# Timeouts of many writes hung the whole client

Found by a model that tested overload and wrote none of the code, with `write_async_overload` and `writer_hangs_after_outage`.

**Symptom.** After an overload or an outage, the event loop spun for minutes, and calls on other tables missed their timeouts.

**Cause.** Each timeout searched all runs of the batch of each of its tablets, and a batch has a run for each of thousands of writes.

**Fix.** A batch builds a set of its operations at its first timeout. The search over the tablets ends at the first that may apply a row.
The last write of the overload now has its result after 5.4 s with a timeout of 5 s, and a `get` with a timeout of 1 s took at most 1.2 s.
`Table::WriteAsync` refuses a write while 1 GiB has no result (`PublicApiTest.AsyncWritesBeyondTheMemoryLimitAreRefused`). It cannot
block like a `Writer`, because callbacks call it on the client's thread. Blocking writes are exempt: their threads bound them.

**Test.** `WriteTest.TimeoutsOfWritesThatShareABatchTakeLinearTime`. **Cost.** None.

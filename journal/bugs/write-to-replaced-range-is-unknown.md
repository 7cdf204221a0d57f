# A stale client's write to a replaced range stayed unknown

Found by models that tested the catalog and the clients and wrote none of the code, with `stale_write_to_replaced_range_is_unknown` and
`replaced_range_silent_server`.

**Cause.** The client sent a batch to the former leader of a tablet that was deleted long before. If that server was silent, or had another
ID, the attempt counted as possibly executed, and no replica was left to say otherwise.

**Fix.** The refusal of a request that names another server counts as not executed. Before a write to a range from which no tablet has answered
for 2 s, the client confirms the tablet with `GetTimestamp`, which has no effect on rows, and so learns of the drop before it sends any.

**Rejected.** Comparing the time of the drop with the start of the write would let a wrong clock apply a write twice.

**Limit.** A server that falls silent within 2 s of the drop can still leave the outcome unknown, as the guarantees say of a lost reply.
A model that checked recorded histories found that a stall of 30 to 60 ms suffices, in one round of ten, also in 0.3.0. By its reading, a
hedge abandons the attempt whose refusal would have settled the outcome. No fix was tried.
`catalog/brief_stall_makes_replaced_range_write_unknown` is the expected failure.

**Tests.** `StaleCacheTest.WritesToAReplacedRangeWhileAFormerLeaderIsSilent`, `RpcSilenceTest.RequestForAnotherServerWasNeverSent`.
**Cost.** One more confirmed round trip for the first write to a range after 2 s. It was after 10 s without any response.

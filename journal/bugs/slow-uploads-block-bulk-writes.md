# Uploads over one slow link stalled other clients' large writes

**Found** by a model that tested access control and wrote none of the code.

**Symptom.** While 200 clients behind 20 Mbit/s each sent 9 MB, another client's writes of 2 MB took 15 to 18 s.

**Cause.** `LargeRequestGate` reserves a request's whole size for up to 1 s, in the order of arrival. Its queue so advanced by one budget per second.

**Fix.** While others wait, a request that would take over 1 s at the rate of its last 50 ms moves to a second lane with its own budget and
queue. The turn that it frees goes to the newest waiter. Without slow senders, the order is unchanged.

| Option, compared by reasoning | Verdict |
|---|---|
| Reserve only the bytes that have arrived | Many fast senders would fill the budget with partial requests, and none would complete |
| Release a slow request at once, without a second lane | All uploads would then arrive together, exceed the buffer limit, and lose their connections |
| Only the newest waiter first | Each write of the fast client would still wait for 1 s |
| Classify a sender by its first 32 KiB | The others are paused then, so each has the whole link and looks fast |

**Tests.** `RpcLargeRequestTest.ManySlowSendersDoNotDelayAFastOne`, `RequestsThatWaitInTheSlowLaneComplete`.

**Result.** In one run of each version, the fast client's slowest write fell from 15.9 to 0.15 s.

**Cost.** While senders are slow, large requests can hold half a budget more, and the first bytes of those that wait two more. The servers
peaked at 122 to 132 MiB instead of 94 to 101.

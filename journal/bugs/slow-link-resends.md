# A slow link carried the same bytes until the call failed

Found by a model that tested the clients and wrote none of the code, with `slow_link_resends`.

**Symptom.** An upsert of 30 MB at 8 Mbit/s failed after it had sent 58 MB. A scan of 15 MB at 3 Mbit/s gave no row.

**Causes.** Four limits took a transfer for a failure: the attempt timeout of 5 s, the hedges (up to 5 MB/s), the silence timeout on
a link that drops packets, and the server's 30 s for one frame.

**Fix.** A pong carries the number of bytes that the server has received, which also sees through socket buffers and proxies. An attempt's
timeout starts when its request has arrived. It does not end while responses arrive, unless a request from after its deadline has been
answered. A transferring connection is not hedged, and the silence timeout grows by the recent transfer time, up to 5 s. The server
keeps a connection that delivers 1 KiB/s.

With that alone, ten servers behind 3 Mbit/s still got 2.5 times the bytes: the first burst stalled the link before any pong arrived, and hedges and
relays repeated everything. So an upload starts with the latency of the previous one as its transfer time, at most and at first 2 s.

The pages of all servers arrive side by side, so pages of 4 MiB could all outlast a scan's timeout. A client's scan responses now start at
512 KiB, grow fourfold while they take under 2 s, and halve above 15 s.

| Call | Link time | Now |
|---|---|---|
| Upsert of 30 MB at 8 Mbit/s | 31 s | 35 s, 33 MB |
| Scan of 15 MB at 3 Mbit/s | 42 s | 43 s, 15 MB |
| Upsert of 80 MB at 20 Mbit/s | 33 s | 36 s, 82 MB |
| Ordered scan of 30 MB at 8 Mbit/s | 31 s | 32 s, 31 MB |

**Tests.** `SlowLinkTest`; `RpcSilenceTest.RequestMayOutlastTheTimeoutsOfTheCallAndTheServer` and `UnansweredCallExpiresAmongAnsweredOnes`.
**Cost.** During slow transfers, a dead server that nobody reports is noticed up to 10 s later. A client's first large write is not
hedged for 4 s unless its server is reported, and fails over from a silent server after 2.4 s. Its first large scan needs two more round trips.

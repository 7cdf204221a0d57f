# A client with a round trip above 200 ms could never connect

Found by a model that tested the clients and wrote none of the code, with `distant_client_cannot_connect`.

**Cause.** The handshakes and the first request had to fit the silence timeout of 400 ms, and each retry started afresh.

**Fix.** After a silence, `RoundTripProber` opens a connection of its own and times the second of two pings. Four such round trips are
added to the timeout for that address. The first ping is not timed, because a paused server would then count as distant. Any faster
response lowers the value. Servers use the same class.

**Rejected.** Doubling the timeout after each silence would also delay the detection of a dead server nearby.
Probing during a TLS handshake doubled the handshakes of a busy server, so that handshake is continued instead, as before.

**Limit.** In the simulator, servers formed a cluster at a round trip of 600 ms, but [elected no leader at 800 ms](distant-servers-elect-no-leader.md).

**Tests.** `DistantLinkTest`, `RpcSilenceTest.PauseOfTheServerIsNotDistance`.
**Cost.** One more connection to a silent server every 10 s. A distant client's first call takes about five round trips more.

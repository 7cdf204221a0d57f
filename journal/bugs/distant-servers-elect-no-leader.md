# Servers with a round trip of 800 ms elected no leader

**Found by** the model that fixed [a distant client's connections](distant-client-cannot-connect.md), in the simulator. Real servers
behind a delaying tunnel showed it from 1 s, and with TLS from 800 ms.

**Causes.** A dial needs two round trips, or three with TLS, and was replaced after 1.5 s. Also, of two dials that cross, that of the lower
ID survived only if it was under 100 ms old. Otherwise each server closed its own dial for the other's, and both connections ended.

**Fix.** A server that abandons a dial which has connected measures the round trip with `RoundTripProber`. Four round trips, of at most 1.5 s
each, are added to both times. A session's [shortest round trip](stale-round-trip-delays-redial.md) lowers the measurement.

**Tests.** `DistantLinkTest` at 800 ms and 1.2 s. The latter also fails with only the first of the two changes. After a restart of
all six real servers, a write, a scan and a creation succeeded at 600 ms to 1.2 s with TLS, and at 1.2 s without. The first write took 9 to 17 s.

**Failed attempt.** Probing only after a dial had timed out passed in the simulator and over plain TCP. With TLS, the real masters
still had no leader at 800 ms and 1 s. A handshake is continued by the next dial, so dials crossed without ever timing out; they now probe too.

**Cost.** One more connection every 10 s to a peer that accepts connections but does not answer, such as a paused one. A distant peer is
redialed later after a partition.

## Longer round trips

Two more constants were below the round trip. A sample of it was cut to the longest suspicion timeout, 1.5 s, so elections timed out
before they could end. It may now be twice the link's minimum. And a probe for a witness had 1 s, so from that round trip on a server had only two of
its peers as witnesses. The timeout now follows the answers, and doubles up to 8 s while there are none.

The tests are `RoundTripSampleTest` and `DistantNewClusterTest`; without the second change, the servers have two witnesses or none.

**Remaining.** At 2 s, a new simulated cluster was to create a table, lose a server, and then write and read. 4 of 20 seeds still failed, against 9 without the first
change: two creations and two gets timed out, for causes that were not traced. At 2.4 s, three of four creations failed. `VeryDistantLinkTest` stays an expected failure.
Real servers elected no leader at 1.8 s before these changes, and were not tried again.

An independent model tester then showed that the probe's timeout stays at 1 s on a server with one near neighbor, such as a master on its machine: each answer of that neighbor resets it.
With a round trip of 1.2 s that server lacks witnesses, and with 0.8 s it has them. Raising the timeout for any silent candidate would delay each change of witnesses by up to 8 s
after a plain failure, so it stays open. `DistantNewClusterTest.ServerWithOneNearNeighborChoosesFiveWitnesses` is the expected failure.

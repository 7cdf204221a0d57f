# A relay answered probes, but could not forward a scan

Found by `GrayFailureTest.ServerThatAcceptsNoNewConnection/2` after changes of the client had moved the simulator's timing. A new client's
scan took 300.8 ms, against a limit of 300.

**Cause.** The server accepted no new connection. The client selected a relay, whose established interactive connection carried the probes.
The relay forwards scans in the background lane, where it had no connection, so the scan waited for one that never opened. The probes kept
succeeding, so the client hedged only single calls. The scan ended with the server's demotion, which takes two address probes in sequence, of about 115 ms
each, and a handover. Large writes have a lane of their own too.

**Wrong guess.** Retry backoffs that add up to 300 ms. The trace showed none.

**Fix.** A relay that has an interactive connection, but none in the request's lane, opens that one first. If the server has not answered
on it after 30 ms, the request takes the interactive connection.

**Rejected, without a trial.** Address probes of all peers at once would halve the wait, but also the evidence for a demotion.

**Tests.** `ForwardingTest`. The gray failure case passes with seeds 1 to 48.
**Cost.** One more round trip for a relay's first request in a lane. During the fault, or at first on a distant link, a scan page or a large write
waits for 30 ms, and can delay the relay's small requests to that server.

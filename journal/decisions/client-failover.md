# How a client leaves a failed server

## Problem
The write outage should be the detection time: no RPC timeout, no back-off and no master lookup on top of it.

## Design
A failed call marks the server suspect and goes at once to the next voter in election order, which holds it until the election ends. The client probes the suspect meanwhile, and resends the held calls if it answers. Delayed retries wait a tenth of the time for which the call has been failing, so they add little to any outage, and end on a grid with a random phase per client, so one client's retries share requests.

In the simulator (5 servers, 40 tablets, one seed), the unit tests bound a write to all tablets at 100 ms after a kill and 600 ms after a pause, with no master request.

## What was wrong
- **Every client paid the 400 ms silence once per dead server.** On real machines with 2,000 light clients that went on for minutes and set p99.9. Responses now list the server's own suspect peers and the leader master's non-live servers. A light client that reads another tablet first then needs under 20 ms of simulated time for both reads. A wrong hint costs one round trip, and is ignored while the server keeps answering. Hedging a slow request to a second replica was not built: it still costs its delay once per client, and adds load when the cluster is slow. A client whose very first request goes to the dead server still waits 400 ms.
- **A leadership transfer once stalled calls for 1.0 s,** the followers' hold timeout. The new leader was a restarted server that the client still suspected. When its probe succeeded, the client resent only the calls whose *cached* leader was that server. The first fix also resent calls without a known leader, and the test still failed: a late hint had put the old leader back into the cache. Now every call of such a request is resent.
- **One page of locations was refreshed per lookup delay** (2 s). Reading the code showed that a dropped range with a tablet on each of the 49 pages of a 200,000-tablet table would take 100 s. One pass now covers every stale page.

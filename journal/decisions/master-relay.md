# Commands across a cut link

**Problem.** With the link between the leader master and one tablet server cut, that server kept leading
its tablets, but looked dead. An alteration stayed half applied, and the tablets that it led were not
repaired.

| Option (by reasoning) | Verdict |
|---|---|
| A follower forwards each command to its tablet's leader | The master would still think that the leader is dead. The planner, the balancers, creation and garbage collection would each need a second notion of liveness. |
| The server gives up its leaderships | It cannot tell a cut link from a dead master, and its replicas would never be deleted. |
| The master gives up its leadership | Fails once each master has lost one link. |
| **Relay whole calls, heartbeats included** | Chosen. Nothing above the RPC layer changes. |

A failed call is not sent again through a relay. It starts a probe, at most one per second and address,
and the callers' own retries use the result. So a dead master costs each server two small probes per
second, mostly through tablet servers, instead of doubling the surviving masters' heartbeats.

A server with a wrong `--advertise` sends heartbeats, but no path reaches it. After 5 s it counts as
silent, and creation places its tablets again.

Two tests needed a server that only the masters cannot hear. That now takes `relays_heartbeats = false`.

## One relay
`METHOD_RELAY` and the clients' route in the request header were written at the same time, and did the same. The
method is gone. The one difference was that a tablet server does not know a master's address by its ID, so the header
may now name the target's address. Only the role `node` may do that, or any reader could make a server connect anywhere.

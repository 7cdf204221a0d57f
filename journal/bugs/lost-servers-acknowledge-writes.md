# Servers that a recovery had named still acknowledged writes

Reproductions: `lost_servers_acknowledge_writes`, `named_servers_keep_acknowledging`.

**Found by** two models that tested the catalog and durability, and wrote none of the code.

**How it showed.** After `nyala cluster recover`, the named servers started while the masters were down, or their
partition healed towards uninvolved servers first. Those witnessed for them, and a write was acknowledged and then lost.

**Cause.** Only a survivor that rebuilt a tablet banned the IDs. All other servers put them in a volatile set that
`CheckBootHistory` did not read.

**Fix.** `Host::DeclareServerLost` also stores a ban, so each master and each tablet server refuses the ID in witness
calls and handshakes. That alone leaves a gap of one heartbeat, in which the masters can fail. So the recovery now sends
the bans to every server that is not dead, and returns when they are synced, or after 2 s. A named server that was paused
asks its witnesses when it resumes, and is refused before it serves.

**Tests.** `FencingTest.EveryServerHasStoredTheBansWhenARecoveryReturns`, whose named servers are paused, and
`FencingTest.ServerThatMissedARecoveryBansTheNamedOnesAfterAHeartbeat`.

**Cost.** One call per server for each recovery, and a small log record per lost ID on each server.

**What has no fix.** Named servers that keep running, and have a quorum among servers that have heard nothing of the
recovery: all three voters, or two and their witnesses. They see exactly what they would see if the masters had failed,
and must serve then. Only a lease could stop them, and safety may not depend on clocks.

**Review.** A model that tested the change noted that the bans are also sent after a survivor has refused with "a server that
was declared lost is reachable". By the code, that is right: the catalog has committed the loss before any survivor is asked,
nothing revokes it, and each server stores the ban with its next heartbeat anyway. Withholding it would let the named server
acknowledge writes for that much longer. It quarantines its data, which a repeated recovery inspects.

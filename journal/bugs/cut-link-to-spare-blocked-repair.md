# A cut link between a leader and the only spare server blocked repair

**Found by** a model that tested the core and wrote none of the code.

**How it showed.** Of four tablet servers, A and B could not reach each other, and D was killed or drained. Tablets on
A, C and D that A led were not repaired in 150 s. `repair_blocked_reason` claimed that every server held a replica.

**Cause.** The placer excludes targets that the leader cannot reach, and nothing moved the leadership to C.

**Fix.** If only such targets remain, the repair planner transfers the leadership to a healthy voter in service that
reaches one of them and all live members. It does the same if the leader cannot reach a voter and there is no spare,
as with three servers. The leader balancer gives no leadership to a server with a cut link, so it undoes neither. The
new condition `kNoReachableTarget` names the network.

Rejected without a run: a check per tablet in the balancer. It would need to know each tablet's possible targets.

**Test.** The three cases of `BlockedLeaderTest` fail without the fix. With real processes, the drain ended within 45 s,
and after a kill every tablet with a connected majority was repaired within 15 s.

**Cost.** Leaders are uneven while a link is cut: of three servers, one leads every tablet after the repair delay.

**Limits.** A voter that is in maintenance mode, draining, degraded or low on space is given no leadership, so the repair
then waits and says why. The masters know of a cut link only while its two servers share a tablet.

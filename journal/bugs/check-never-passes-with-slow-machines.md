# The cluster check never passed in a large cluster

**Found by** a run on 300 contended machines. From 5 to 26 servers were degraded in every sample, so no upgrade could take its next step.

**Causes.** One server that had been degraded for 10 s failed the check. So did one tablet whose leadership was being transferred, as the
leader master saw it, and that cluster had 640 transfers a second.

**Fix.** The check asks whether another server may fail. A server with slow responses or syncs still votes, and a replica that falls behind
has its own finding. So it is now the warning `slow_server`, while there are ten live tablet servers for each slow one. That is the share
up to which the leader master drains such servers by itself. A server that is partly unreachable still fails the check, since it may be
unable to form a majority with a tablet's other survivor. A transfer is no finding; a tablet that stays without a leader is unavailable as before.

**Rejected.** A longer delay before the finding only moves the size at which some server always exceeds it. A warning at every size
would pass a small cluster in which each tablet depends on the slow server after the next restart.

**Cost.** After a passed check, the next failure can leave tablets that commit at a slow server's speed.

**Tests.** `StabilityTest.RollingRestartPassesItsChecksAmongStallingAndSlowServers` and
`VerdictTest.OneSlowServerInTenIsAWarningButAnUnreachableOneIsNot`. It was not repeated on 300 machines.

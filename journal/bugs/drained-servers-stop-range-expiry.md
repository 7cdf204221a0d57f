# Retired servers stopped the expiry of ranges

Found by a model that tested the catalog and wrote none of the code, with `drained_servers_stop_range_expiry`.

**Symptom.** After half of all servers had been drained and stopped, no range expired.

**Cause.** `ComputeClusterTime` counted each of them as a clock that had not reached the expiry.

**Fix.** A retired server does not count. Nor does a dead one without replicas, while at least three servers are live, so that
one wrong clock still drops nothing.

**Tests.** `RollingOutageTest.RangesExpireAfterHalfOfTheServersWere*`. **Cost.** None.

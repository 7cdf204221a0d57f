# Two concurrent drains were both accepted

Reproduction: `concurrent_drains_leave_too_few_servers`. **Found by** a model that tested the catalog and wrote none of
the code.

**How it showed.** Two drains within one commit left two of four tablet servers, and no table could be created.

**Cause.** The leader validated a drain against the applied catalog, which lacked the drain that it had just proposed.

**Fix.** A change of mode, also the drain of a degraded server, waits until the previous one is applied. A drain that is
concurrent with the creation of a table with a higher replication factor is still not ordered with it.

**Test.** `test_one_of_two_concurrent_drains_is_refused` in tests/cluster/test_refused_requests.py.

**Cost.** Concurrent changes of mode take one commit each.

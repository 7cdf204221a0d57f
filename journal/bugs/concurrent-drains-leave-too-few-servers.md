# Two concurrent drains were both accepted

Reproduction: `concurrent_drains_leave_too_few_servers`. **Found by** a model that tested the catalog and wrote none of
the code.

**How it showed.** Two drains within one commit left two of four tablet servers, and no table could be created.

**Cause.** The leader validated a drain against the applied catalog, which lacked the drain that it had just proposed.

**Fix.** A change of mode, also the drain of a degraded server, waits until the previous one is applied.

A drain was still not ordered with the creation of a table that needs every server. In six of nine simulated offsets, both were
accepted, and the creation or the drain could never finish. DDL decisions and changes of mode now share `Leader::decision_index`,
and a drain also counts the tables whose tablets are still being placed.

**Test.** `test_one_of_two_concurrent_drains_is_refused` in tests/cluster/test_refused_requests.py, and `DrainOrderingTest`.

**Cost.** Concurrent changes of mode and DDL decisions take one commit each.

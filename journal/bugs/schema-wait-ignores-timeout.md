# The wait for a newer schema ignored the call's timeout

Found by a model that tested the clients and wrote none of the code, with `new_column_ignores_timeout`.

**Symptom.** Without a master, a Python call with a new column gave up after 2 s. A write with one invalid value waited 3 s, even with a
shorter timeout, and its valid rows then failed.

**Fix.** An argument that does not fit the cached schema waits for the call's timeout, and the rest of the call gets what remains. An invalid
value waits for at most half of it, in Python and in the core.

**Tests.** `test_stale_client_does_not_deny_a_new_column_without_masters`, `StaleCacheTest.InvalidRowLeavesTimeForTheOthersWhileTheMastersAreDown`.
**Cost.** Without a master, a mistyped column is reported at the timeout instead of after 2 s.

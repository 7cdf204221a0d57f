# A creation that timed out created no table, but disabled another table's handles

Found by a model that tested the catalog and wrote none of the code, with `timed_out_create_disables_handles`.

**Cause.** Taking a table's former name first committed a reassignment, as an operation of its own. The creation or rename existed only as a
waiting call meanwhile, which ended at its deadline or with its leader.

**Fix.** From feature level 3, the operation is committed first. When its tablets exist, `OperationDriver` starts the reassignment, and
publishes the table once that has finished. A new leader finds both in the catalog. No format changes.

**Rejected.** Keeping the waiting call beyond its deadline would not survive a failover.

**Tests.** `ReusedTableNameTest`. **Cost.** None.

# After a column's name is reused, an idle client's tokens needed the leader master

Found by a model that reviewed the client's fixes and wrote none of the code, with `reused_column_name_needs_leader_master`.

**Cause.** The tablet servers get the table's description before the alteration has its timestamp. A scan at a timestamp cannot
be checked against it, and asked only the leader master for a newer one.

**Fix.** It also asks the other masters, as for an outdated schema. That costs nothing while a leader answers within 200 ms.

**Test.** `MasterOutageTest.ScanAtATimestampLearnsOfAReusedColumnNameFromAFollowerMaster` fails without it.

**Without any master,** no server had that timestamp. The leader now sends the final description to the table's servers when
the alteration ends (`MasterOutageTest.IdleClientScansAReusedColumnNameAtATimestamp`). A stage that waits for them would delay
every alteration while a server is silent. So if the leader dies at that moment, the scan needs one master until the next alteration.

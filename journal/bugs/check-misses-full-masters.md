# `cluster check` passed although two masters were full

**Found by** the model that worked on full disks, when `test_full_masters_refuse_new_tables_but_restart_and_drop` failed in 2 of 65 runs.
A check right after a restart of the masters passed, and the next creation was refused for a full disk.

**Cause.** The check asks each master for its disk, but took its liveness from the leader's last poll, and assesses only the disks of live
servers. Just after a start, that poll is missing or precedes the master's rejoin.

**Fix.** The check has a status for every master, and the master's own answer decides whether it is live. It costs nothing.

**Test.** `ClusterCheckTest.ReportsFullMastersRightAfterTheirRestart`. The cluster test is unchanged, and passed 150 runs.

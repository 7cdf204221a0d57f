# `nyala local start` accepted the servers of another directory

Reproduction: `local_start_uses_other_cluster`. **Found by** a model that tested the operator's tools and wrote none of
the code.

**How it showed.** While a copy of the directory ran, `local start` succeeded although all of its servers exited.
Writes then went to the copy.

**Cause.** The command accepted any cluster that answered at the addresses. A copy also had the original's PID files, so
`local stop` in it ended the original's servers.

**Fix.** `start`, `restart` and `add` fail if a process listens on a server's address. A PID file holds the inode of its
directory, which a rename keeps and a copy does not. Two copies that start at the same moment can still pass the check.

**Test.** tests/cluster/test_local_copies.py. **Cost.** None.

**Review.** A model that tested this fix and wrote none of the code found `earlier_local_stop_ignores_servers`: after a
rollback of the package, `local stop` of 0.3.0 exited with 0 and stopped nothing, because it read the inode as a part of the
process identity. The PID file has the format of 0.3.0 again, and the inode is in `NAME.origin`. That file also names its
process, since 0.3.0 does not replace it when it starts a server. `test_pid_file_has_the_format_of_the_previous_release` and
`test_copy_finds_a_server_that_the_previous_release_started_in_it` show it.

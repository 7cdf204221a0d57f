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

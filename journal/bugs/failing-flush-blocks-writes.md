# A server whose flushes failed blocked its tablets

**Found by** a model that tested storage and wrote none of the code (`storage/failing_flush_blocks_writes`).

**Symptom.** One server could not create extent files, for EIO or for lack of inodes. It kept its leaderships and refused
their writes with `the memtables are full`, while the cluster was reported healthy.

**Cause.** A failed flush was only retried.

**Fix.** After three failures of one flush, the server has no available space until that flush succeeds or its replica
is deleted. So it is `full`: it hands over its leaderships, its replicas move, and the verdict names it.

**Test.** `DiskSpaceTest.ServerWhoseFlushesFailCountsAsFullUntilTheySucceed`.
`RegressionTest.VoterWhoseCopyKeepsFailingIsReplaced` expected a healthy verdict although such a server may keep a replica
that it cannot flush. It now expects exactly that finding in that case, and no other.

**Cost.** The verdict says `disk_full` for any such failure; only the server's log has the error. A server that has lost
all of its replicas this way counts as `normal` again, until its next flush.

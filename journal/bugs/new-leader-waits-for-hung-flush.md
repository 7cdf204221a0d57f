# A new leader served no table while its flushes hung

**Found by** a model that reviewed [the memory bound for an elected follower](follower-backlog-takes-memory.md) and wrote none of the
code. A follower with a compressed backlog was elected while its flushes hung for 20 s and its log synced. Reads and writes of
12 unrelated one-row tables took 20 s.

**Cause.** A new leader deferred every command of an earlier term while the server's memtables were too large. It cannot hand over
before it has applied its no-op, and only a flush that fails makes the disk `full`.

**Fix.** It defers only compressed commands, since flow control bounds the others. In three runs of the same case, the reads took
under 0.4 s, and the server peaked at 182 to 236 MiB with a limit of 256 MiB.

**Cost.** A new leader's memtables can grow by the uncompressed commands that it has logged.

**Test.** `IsolationTest.NewLeaderAppliesUncompressedCommandsWhileAnotherBacklogWaits`. Its first version took too long: the test's
flushes fail instead of hanging, so the disk became `full`, which ends the deferral.

**Handover.** A tablet with an unapplied compressed command still waited for a flush: the large table's read took 20 s. So did 4 of
the 12 small writes, probably those of the tablets that this server led, since its memtables admit no write; the others took 3 to 6 s.
Applying the backlog takes 1.4 GB. The guess that a handover before the no-op is applied changes Raft's rules was wrong: it needs only
a successor with the whole log. Such a leader now avoids leadership until it has applied its backlog, and hands over once its no-op is
committed. Stepping down without a successor could leave the tablet without its only candidate.
`IsolationTest.TabletHasAReadyLeaderWhileACompressedBacklogWaitsForFlushes` covers it.

**Remaining.** The server keeps its other leaderships, whose writes wait for a flush, and one whose backlog has a change of members.

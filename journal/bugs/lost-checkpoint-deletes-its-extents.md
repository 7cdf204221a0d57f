# After the loss of a checkpoint record, a start deleted that checkpoint's files

Found by an independent model tester, with replication factor 1. Damage destroyed only a replica's last checkpoint record. The server logged
"0 replicas have lost records", reported the tablet as corrupt, and within seconds deleted the only extent file with its rows, and the damaged log.

**Cause.** The previous checkpoint and the entries after it formed a complete replica, so the salvage did not list it as damaged. But a compaction
had deleted that checkpoint's files. The salvage looked for missing files only if a block was unreadable.

**Fix.** A checkpoint before any gap that lacks a file makes its replica damaged, which keeps the files until a copy has restored it.

**The same mistake.** Only the files that no replica used at the start were kept, unless a block was unreadable. Tablets share files, so a
compaction of another tablet could delete a lost checkpoint's extents. That included a checkpoint that was readable again, but whose restoration
lacked disk space. Now every file of the start stays while a damaged log does, and a restoration without space is logged.

**Cost.** While a replica stays damaged, compactions on its server free none of the files that existed at the start.

**Test.** `SalvageRecoveryTest.FilesOfADestroyedCheckpointStayUntilItsReplicaIsRestored`.

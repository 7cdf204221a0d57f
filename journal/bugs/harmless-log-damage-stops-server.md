# Log damage that cost no record, or few, stopped or quarantined a server

Found by an independent model tester, on real servers unless stated.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A running server exited when it reached a spare file that had been removed. | Only reads and recycling tolerated a missing file. | The first batch creates it again. It uses the final name, because the creation of the next spare may be using `unfinished`. | `WalSectorDamageTest.MissingSpareFileIsCreatedAgain` |
| Every start exited while the first block of the spare, or the block of the first sync marker, was unreadable. | The salvage assumed that the block might hide later batches. | A batch in that block would be followed by a marker in the next ones. If those are readable and have none, the log ends there. | `WalEndDamageTest.UnreadableBlockWithoutRecordsHidesNoBatch` |
| A server quarantined all replicas although a summary directly followed the damage. | The summary's start offset precedes its batch header, and was compared with the offset of the first record after the gap. | The salvage uses the offset of the summary's first record, which has the identity. That also covers existing logs. | `LogRebuildTest.SummaryDirectlyAfterTheDamageIsUsed` |
| The same quarantine after damage to the first record that a tail summary covers; found by reading. | The gap was taken to start before the padding of the previous batch. | The salvage reports each gap's own offset. | `LogSalvageTest.TailSummaryCoversTheFirstRecordAfterItsStart` |
| Every start exited while one log file gave `EIO` from `open()`; found by reading. | The salvage returned that error. | The file counts as unreadable. The start still waits if it may hold the log's end. | `WalOpenErrorTest` |

**Cost.** If a power loss drops the marker of a batch of one block, and that block is unreadable at the next start, the batch now counts as a torn
write, as it does if the block is garbled. The rejoin check detects that loss. Before, the server waited for the block to become readable.

# Read errors at a start left a replica with deleted extents

**Found by** the simulator, seeds 7301301 and 7310735 at 4aace6d.

**Symptom.** After `passing_read_errors`, replicas were corrupt with "extents is missing", although no fault had touched a file.
In both seeds another replica was then lost and the third lagged, so the tablet stopped. With such errors on all replicas, or on a sole
one, the rows were lost for good.

**Cause.** The rebuild of the log could not read a replica's last checkpoint, and used the one before it. A compaction had
deleted that one's extents. The [restoration of the blocks](flaky-reads-at-boot-lose-rows.md) then added only entries. If all of
those were readable, the replica did not even count as damaged, and the server removed the old log and the last checkpoint's files.

**Wrong guess.** The masters' `kNoIntactReplica` was suspected. They planned nothing because the leader could not commit its no-op,
which is [another issue](lagging-intact-replica-restores-nothing.md).

**Fix.** If a block is unreadable, a checkpoint before a gap that names a missing file counts as lost. The replica is then copied from
its leader, or restored from the old log, like one whose only checkpoint was unreadable. Old logs give such a checkpoint only once
all blocks are readable, and only if none has a better one.

**Rejected design.** Keeping the replica, and exchanging its checkpoint later. Such replicas can elect a leader and flush new
writes, after which no earlier checkpoint fits.

**Tests.** `SalvageRecoveryTest.UnreadableCheckpointIsNotReplacedByOneWithDeletedExtents` and
`EarlierDamagedLogRestoresNoCheckpointWithDeletedExtents`. `LastCheckpointIsRestoredAlthoughItsExtentIsMissing` guards the other
direction. Of seeds 1 to 120 with `--faults passing_read_errors,kill,power_loss,partition`, six had a missing extent before, and none has now.

**Cost.** Such a replica does not vote until it is copied or restored. Before, it voted as a corrupt one. If the block stays
unreadable and the tablet has no other replica, the tablet has no leader, where it used to accept writes and fail most reads.
Nor has it one [while a second server is down](absent-replica-does-not-vote.md).

**Seed 7311077** of 4aace6d has the same cause: two replicas of a tablet got such a checkpoint, and the third had lost entries. A
second model diagnosed it independently. With only this fix applied to 4aace6d, its log is equal up to the read errors, and it passes.

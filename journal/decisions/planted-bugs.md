# Planted bugs

A check that has never failed proves little. To see what the suite detects, 37 bugs were put into a
scratch clone, each behind an environment variable, and enabled one at a time. None is in this
repository. [simulation-findings.md](../bugs/simulation-findings.md) has an earlier round, which led to
several of the simulator's faults.

## Result

At 5ac7635, the simulator's 200 fixed seeds caught 13 of the bugs and the unit tests 18. **17 passed
both.** With the added tests, a unit test or transcript catches every one. The replication,
tablet server and transcript tests take about 3 CPU seconds together.

The second column gives the first seed that failed, counting from 1, and the CPU time until then. Up
to seed 200 it was measured at 5ac7635; bugs that survived were run again at 17a57f7, for up to 1,000
seeds. The third column names one test that
failed before this work. A name in lower case is a transcript. The machine was shared, with a load
of 70 to 400 on 32 cores, which inflates CPU times.

| Bug | Simulator | Existing test | Added test |
|---|---|---|---|
| A follower acknowledges before its sync | Seed 7, 1.5 s | `acknowledgement_waits_for_sync` |  |
| A leader counts its own entry before its sync | Seed 24, 5.5 s | `leader_does_not_count_its_unsynced_entry` |  |
| A vote is sent before its sync | Seed 35, 7.5 s | None | `vote_waits_for_sync` |
| A vote is not stored | None in 1,000, 242 s | None | `DurabilityTest.VoteSurvivesAPowerLossInItsRecordAndInACheckpoint` |
| A checkpoint omits the vote | None in 1,000, 246 s | None | `DurabilityTest.VoteSurvivesAPowerLossInItsRecordAndInACheckpoint` |
| An entry of an old term commits by counting | None in 1,000, 314 s | None | `old_term_entry_is_not_committed_by_counting` |
| A joint configuration commits by its old half | None in 1,000, 314 s | None | `joint_configuration_needs_both_majorities` |
| A replacement skips the configuration index check | Seed 18, 4.0 s | `repair` |  |
| A truncated configuration stays active | Seed 98, 29 s | `no_change_before_own_commit` |  |
| A read skips the confirmation round | Seed 2, 0.5 s | `SnapshotTest.IsolatedLeaderAnswersNoRead` |  |
| A read joins a round that has already started | None in 1,000, 242 s | None | `read_waits_for_a_later_round` |
| A scan skips the fence's round | Seed 16, 3.0 s | `HostTest.LaterLeaderWritesAboveAFenceAfterEveryServerLosesPower` |  |
| A scan waits for the commit index, not the last entry | Seed 1, 0.3 s | `MembershipChurnTest.KeepsAcknowledgedCommandsAndConverges` | `DurabilityTest.FenceWithinTheClockBoundWaitsForAnUncommittedCommand` |
| A fence stores no clock bound | Seed 222, 54 s | `HostTest.LaterLeaderWritesAboveAFenceAfterEveryServerLosesPower` |  |
| A fence is confirmed before its bound is synced | None in 1,000, 242 s | None | `DurabilityTest.FenceIsNotConfirmedBeforeItsClockBoundIsSynced` |
| The clock in a peer's frame is ignored | None in 1,000, 223 s | `SnapshotTest.ScanRepeatsAfterARestartWithAnEmptyLogAndEarlierClocks` | `DurabilityTest.LeaderThatMissedAFenceLearnsItFromItsVoter` |
| Replay ignores a checkpoint's clock | None in 1,000, 222 s | None | `DurabilityTest.TimestampsRiseAfterARestartWithNoEntryInTheLogAndEarlierClocks` |
| A scan below the history floor is served | Seed 4, 0.8 s | `TabletStoreTest.HistoryExpiresAndScansBelowTheFloorAreRefused` |  |
| A restored store forgets its history floor | Seed 7, 1.1 s | `TabletStoreTest.HistoryExpiresAndScansBelowTheFloorAreRefused` |  |
| A copy drops the retry records | Seed 322, 73 s | `ExactlyOnceTest.RecordArrivesWithACopy` |  |
| A copy drops the shared watermarks | Seed 352, 78 s | None | `TabletDurabilityTest.RetryFloorArrivesWithACopyThatLacksTheRecord` |
| A restart drops the shared watermarks | None in 1,000, 223 s | `ExactlyOnceTest.WatermarkFromAnotherTabletReplacesTheRecordDurably` |  |
| A copy of the same term clears the vote | None in 1,000, 240 s | None | `DurabilityTest.CopyInPlaceKeepsTheOldDataAndTheVoteUntilItIsDurable` |
| A copy removes the acknowledged entries after it | None in 1,000, 244 s | None | `copy_keeps_acknowledged_entries` |
| Replay keeps entries that a copy contradicted | None in 1,000, 295 s | None | `LogReplayTest.CopyThatContradictsTheLogVoidsTheEntriesAfterIt` |
| A copy's checksums are not compared | Seed 687, 208 s | None | `CopyTest.DamagedExtentIsRefusedAndOnlyItsSourceIsRestored` |
| A copy order skips the boot check | None in 1,000, 334 s | None | `CopyTest.OrderForAnotherBootCreatesNoReplica` |
| A copy order skips the confirmation round | None in 1,000, 334 s | `repair` | `deposed_leader_orders_no_copy` |
| A copy order ignores the tombstone | None in 1,000, 318 s | `HostTest.DeletedReplicaIsNotCreatedAgainInTheSameBoot` |  |
| Extents are released before the checkpoint is synced | Seed 35, 8.2 s | None | `DurabilityTest.CopyInPlaceKeepsTheOldDataAndTheVoteUntilItIsDurable` |
| Extents are released before the deletion is synced | Seed 280, 93 s | None | `DurabilityTest.DeletedReplicaKeepsItsExtentsUntilTheDeletionIsDurable` |
| A creation is answered before its sync | None in 1,000, 314 s | None | `TabletDurabilityTest.CreationIsAnsweredOnlyAfterItsSync` |
| A drop skips the seal | Seed 3, 0.7 s | `DdlTest.NameIsNotReusedUntilAnUnavailableTabletIsSealed` |  |
| A checkpoint omits the seal | None in 1,000, 321 s | `AlterationTest.SealIsDurableAndAboveEveryServedScan` |  |
| The witness check is skipped | Seed 7, 1.1 s | `HostTest.RestoredDiskRejoinsAsANewServerAndNeverVotes` |  |
| A restart forgets witnessed positions | None in 1,000, 235 s | None | `DurabilityTest.RestartedWitnessKeepsARestoredDiskFromEverServing` |
| A server serves before its peers have checked it | None in 1,000, 344 s | None | `DurabilityTest.RestartedWitnessKeepsARestoredDiskFromEverServing` |

The unit tests that ran were those of `raft`, `replication`, `tserver`, `master_cluster` and
`client`, and `storage` for the history floor. The tests on real processes were not run against the
bugs. They kill processes and do not cut power, so they cannot see a missing sync.

## Direct tests instead of more seeds

The choice was between more seeds in CI, a new simulator fault for each missed bug, and direct tests.

- More seeds were measured. Seeds 201 to 1,000 caught only 5 more bugs, and 19 survived all
  1,000, at 220 to 340 CPU seconds a run.
- New faults were rejected by reasoning, and by one observation: `joint_partition` was added for the
  joint quorum, and caught a bug in both elections and commits at seed 55. The variant here, in
  commits only, survived 1,000 seeds. Any change to the product also shifts the seeds.
- A direct test takes milliseconds, and fails for the reason in its name.

Most missed bugs lose a redundant safeguard, and become a wrong answer only with a second fault in a
window of one sync or round trip. The simulator checks outcomes, so it needs both; a direct test
checks the safeguard. **A clean run of many seeds is therefore weak evidence for these rules, and
each new durability rule needs its own test.**

## Checking the safeguards in the simulator

The simulator need not check only outcomes. `durability_checker.cc` records every vote, append
acknowledgement and fence confirmation as it arrives, and compares a server with them after each
restart and copy. It also checks each commit against the acknowledgements. Three faults cut a
server's power as its acknowledgement arrives, and one restarts the witnesses of a restored disk.

The 19 survivors were planted again, from their descriptions, and so was one bug that had needed 352
seeds. Each ran for at most the 200 seeds of CI. **At 9d6d49b, 11 of the 19 fail, 9 of them within 11
seeds.** The checks and the faults were not measured apart.

| Bug | First seed | Failure |
|---|---|---|
| A vote is not stored | 1 | The vote is lost |
| A checkpoint omits the vote | 1 | The same |
| A copy of the same term clears the vote | 1 | The same |
| An entry of an old term commits by counting | 11 | The commit's term |
| A joint configuration commits by its old half | 1 | The commit's quorum |
| A fence is confirmed before its bound is synced | 11 | The clock after a restart |
| The clock in a peer's frame is ignored | 128 | A candidate's clock is below its voter's fence |
| A restart drops the shared watermarks | 2 | A retry would apply again |
| A copy drops the shared watermarks (352 before) | 2 | The same |
| A checkpoint omits the seal | 8 | The seal is lost |
| A restart forgets witnessed positions | 8 | Two leaders in a term |
| A copy removes the acknowledged entries after it | 89 | A crash, not the new check |

Two are caught only now and then. Replay that ignores a checkpoint's clock failed seed 33, and a
creation answered before its sync seed 89, a few commits earlier; both pass all 200 at 9d6d49b.

Only unit tests catch the other six: a read joins a started round; replay keeps entries that a copy
contradicted; a copy order skips the boot check, the confirmation round or the tombstone; a server
serves before its peers have checked it. The tombstone bug seemed caught at first, but by a symptom that
correct code can show too: a lost vote, in a tablet without commands.

## Failures that were not detections

- An early vote and an early answer to a creation each failed a test in `master_cluster` that is
  about something else, probably by shifting its timing. The table does not count those.
- Two runs stopped, at seeds 202 and 447, with "found its data damaged". The cause was a real bug in
  log recovery, not the planted one: both seeds pass with its fix, 8df5502. Those two bugs were
  measured again with that fix.
- `SnapshotTest.ScanWaitsForAnUncommittedWriteBelowItsTimestamp` passes when the scan does not wait:
  its hanging disks also block the sync of the fence. The added test fences within the stored bound.
- One added test expected exactly one election per group after a kill, with syncs of up to 800 ms.
  It passed on its own seed and failed on 34 of 100 others, with up to 74 elections for 20 groups.
  It now requires only that they end within 10 s.

## Real bugs from the review

Reading `src/raft` and `src/replication` for the missing tests gave one data loss. If the last
replica of a tablet was a leader whose log ended with its own removal, `nyala cluster recover`
committed that entry, and the replica deleted itself and its extents.
`HostTest.ForcedRecoveryKeepsASurvivorWhoseLogEndsWithItsOwnRemoval` failed before the fix.

The two new fuzzers ran about 1.4 million inputs each in 3 minutes, and found nothing. Two runs of
the cluster tests under ThreadSanitizer gave one report, in Abseil's `StrError`. It is false: the
library is not instrumented, and a program of two threads that only call that function gives it too.

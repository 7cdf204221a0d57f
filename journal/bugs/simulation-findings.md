# What the simulator found

The simulator was written from the promises and the public headers, before the servers existed.
Seed numbers are those at the time of the finding; they shift with every change to the product, so
each bug's scenario is written out as a test.

## Product bugs

No seed has given a wrong answer or lost an acknowledged write. The first bug below destroyed one
server's copy of its data; the others concern liveness or space.

| Bug | How it showed | Cause | Fix and test |
|---|---|---|---|
| A server discarded its intact disk after two power losses | Seed 201219, seen once: "found its data damaged, but no fault damaged it" | A torn batch lacked only the first 3 bytes of its header, which ended a sector. Recovery discarded it and wrote an unsynced marker over it, which starts with the same salt. The next power loss kept only the marker's first sector, the batch became valid, and the next file contradicted it. | Recovery writes no marker. `WalRecoveryTest.DiscardedBatchStaysInvalidAfterAnotherPowerLoss` |
| One lost disk made a tablet unavailable for ever | Seeds 7, 50, 90; about 1% of seeds: "has no active replica" | Creation ended once a tablet had a leader, which takes 2 of 3 replicas. When one of those two was wiped, the third member had no replica, so it could not vote, and only a leader may create one. | Creation waits for every member's durable replica (bf52c99). `TableCreatedDuringPartitionSurvivesOneLostDisk` |
| A repair never ended under write load | Seeds 34, 288; 0.3%: one learner, 24 copies in 180 s | The log limits dropped the entries after the copy's index while it was downloaded, so each copy was followed by another. The entry limit applies to all tablets as soon as a dead server pins the logs, which is exactly during a repair. | A running copy pins its entries up to twice the log limit (76be5da). `SlowCopyCatchesUpUnderLoadDespiteTheEntryLimit` |
| A client stayed unusable for as long as a clock had jumped | Seed 935; 7 of 400 seeds with clock jumps, power losses and partitions | A server without a bound from its peers returned its jumped clock. The value was in no log, so the server forgot it at its restart, but the client kept it and every server refused it as in the future. | The client keeps only timestamps that are logged or fenced (282c8b4). `RoutingTest.ClockThatJumpedAndWasForgottenDoesNotStopAClient` |
| A crash loop grew the log without bound | Seed 100119; 1 in 15,000: about 170 files on one master | Each start continues in a new prewritten file, and release counted only logged bytes. | The unused space of files counts towards the limit. `RestartsDoNotGrowTheLogBeyondItsLimit` |
| Data that a rejoin moved aside was never removed | By reading, while writing the garbage check | No removal existed. | Removed once the cluster is healthy. Every seed checks it. |
| A seed did not replay byte for byte | All 300 trace hashes differed between two processes, with equal logs | A protobuf `map` in the server status is serialized in a per-process order. | Nothing read the field, so it was removed. `DeterminismTest` |

The log's test and the three in `tests/simulation/seeds` were each run with their fix undone, and
failed.

## Runs of fresh seeds

On a shared 32-core machine, with 9 or 10 processes.

| Commit | Seeds | Simulated time | Wall time | Failures |
|---|---|---|---|---|
| 1738386 | 15,000 from 100000 | 617,068 s | 626 s | The crash loop's log; 2 searches over their limit |
| 898276e | 5,000 from 200000 | 204,991 s | 222 s | The revived batch |
| 898276e, ASan and UBSan | 300 from 300000 | 12,445 s | 220 s | None |
| 8df5502 | 6,000 from 400000 | 245,118 s | 204 s | None |

## Mistakes in the simulator

| Symptom | Mistake | Change |
|---|---|---|
| "No valid order" without any fault, on keys in dropped ranges | One operation carried both a fresh scan's real-time interval and its timestamp. A later scan may choose a lower timestamp when no tablet covers the key, which made a cycle between two equal reads. No promise orders the timestamps of scans. | The result is checked twice: once in real time and once in timestamp order. |
| A tablet lost its majority after two wipes of one machine | I assumed that damaging the same machine again is always safe. It returns as a new server, and a move can put that one beside its old identity. | A second wipe needs a surviving majority in every configuration. |
| An alteration never ended | `replica_move` moved a tablet that was still being created, which no master does. | Only tablets that have applied a command are moved. |
| The final write stayed unknown | A stale client wrote to a deleted tablet over a broken connection, which is a legitimate unknown outcome. | The same client reads first, and now every client does both. |
| "Keeps too many bytes of log files" with limits near 40 KiB | The host raises a limit that is below a multiple of its checkpoints' size. | The check takes the limit to be at least 512 KiB. |
| The catalog search hit its limit (seeds 1002, 103848, 108384, 1011202, 1041003) | 20 or more DDL calls with unknown outcomes | Outcomes that reads decide are settled first, and interchangeable calls are ordered. |
| A key's search hit its limit (seed 1001454) | 30 writes with unknown outcomes, of which the history needed few | Writes whose value was read are settled first. The search allows 0, 1, 2, ... of the others to take effect, and skips one implicitly when its writer's next write is ordered. |

Seeds 103848, 108384, 1001454, 1011202 and 1041003 were run again at their commits with the new
search, and their histories are valid.

One requirement was narrowed: with a shrunken `max_log_bytes`, a repair need not finish under load,
since no copy can outrun a log that is smaller than what is written meanwhile. It must still finish
under load with the default log size, and always once the load stops.

## Planted bugs

Each was planted alone, and seeds ran from 1 upwards with all defaults. The table gives the lowest
seed that failed. A seed takes about 0.3 CPU seconds.

| Planted bug | First seed | Caught by |
|---|---|---|
| A follower acknowledges before its sync | 9 | Replicas applied different entries |
| A get skips the leadership confirmation | 1 | Success on the minority side |
| A scan skips the fence | 1 | Key history |
| Checkpoints and copies omit the retry records | 8 | Key history |
| No duplicate check against unapplied entries | 2 | Key history |
| No check against the retry floor and watermarks | 78 | Key history |
| A write ignores unapplied proposals | 1 | Key history |
| A leader serves before it commits in its term | 1 | Key history |
| A sealed tablet keeps serving | 19 | Key history |
| A replacement starts while another is pending, at any index | 62 | No convergence |
| Two votes in one term | 1 | Two leaders in a term |
| A vote for a shorter log | 1 | No convergence (seed 2: different entries) |
| A follower commits beyond the matched index | 2 | Different entries |
| An extent file is not synced | 1 | No recovery |
| Its directory is not synced | 1 | No recovery |
| Recovery syncs the log's tail without rewriting it | 18 | No recovery |
| Some dropped tablets are not deleted | 1 | Garbage |

Four more passed all of 600 seeds, and two failed only one. Random faults rarely hit a window of a
few milliseconds, and repair hides damage. So each got an aimed fault or a direct check:

| Planted bug | Failures in 600 seeds before | Addition | First seed after |
|---|---|---|---|
| No witness check | 0 | `restored_disk_with_lagging_peer` | 11 |
| A joint quorum counts only the old half | 0 | `joint_partition`, triggered when the joint entry applies | 55 |
| The fence's clock bound is not durable | 0 | `restart_with_old_clocks`, triggered by a scan | 242 |
| Only the configuration index is not compared | 0 | Stale replacements must be refused | 1 |
| Old extents are released before the checkpoint is synced | 1 | Damage without a cause fails the seed | 11 |
| A copy's checksum is not verified | 1 | The same | 816 (2 of 1,000) |

The last and the fence are beyond the 200 seeds that CI runs, and need a longer run.

## Two runs of 101,200 fresh seeds

Neither found a stale read, a wrong scan or a repeated write. They had 3 and 8 failures. The seeds
replay at 979cd4c (those below 9,000,000) and at the commit "Order a copy that reaches what its
recipient has acknowledged"; any later change shifts them.

**Fixed: a tablet lost its majority to one bad disk** (6550024, 8150866). The old disk of a server that
had long been replaced was put back. All witnesses of its later log positions had been replaced too, so
it rejoined and took new replicas. Then a second old disk returned, convicted it, and both identities
were gone at once. The catalog now bans a replaced server when it drops its record, at 8 bytes each.
`ReplacedServerTest` fails without that.

The other failures of those runs, and the 9 of a third run of 100,800 seeds at b058c67, are below.

## The failures of the long runs

Seeds from 20000000 replay at b058c67, and those from 40000000 at 47e599e, where 6 of 100,800 failed.
A fix usually shifts the seed, so a seed that passes afterwards proves little. The evidence is the
last column: unless noted, each of those tests was run with its fix undone, and failed.

| Seeds | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| 20100524, 20191412, 9270050 | A learner or follower has not caught up after 180 s | A copy fetched one chunk per round trip. In 9270050, 23 MB moved in chunks of 348 bytes. | 8 chunks in flight (c47110f) | `SeveralChunksShareARoundTrip` |
| 20230373; probably 9980043 | A change stays pending, and calls to one server time out | A write that waited for a quorum held the budget for large requests. The port probe that would have restored the quorum waited for that budget. | A call stops counting at its deadline, and a probe that times out proves the port open (1609385) | `CallPastItsDeadlineBlocksNoOtherRequest`, `LeaderWhosePortAnswersOnlyPingsIsNotDeposedByAProbe` |
| 9600195, 20091808, 20120523, 20140476 | 1.6 to 3.2 MB of log files remain | 16 spare files of up to 4 times the file size | Both follow the log's limit (d05e547) | `FileOfOverTwiceTheConfiguredSizeIsNotKeptAsASpare`, `SpareLogFilesAreAFractionOfTheLogLimit` |
| 20071632 | A master is never replaced | A replaced master's old disk was added again, and later convicted | It gets a new identity (99e8360) | `DiskOfAReplacedMasterRejoinsAsANewServer` |
| 20032472 | A scan's timestamp is refused as in the future | It came from another client's write after a clock jump. Each future timestamp also raised the limit for the next. | A near one is awaited, and a user's is measured against the physical clock (9b4b592) | `NearFutureTimestampIsAwaitedUntilTheTimeout`, `FutureTimestampsCannotMoveTheClocksFurtherAndFurther` |
| 14 of 100,800 from 30000000, with no other failure | Scans wait for a slow clock | That fix measured every timestamp against the physical clock | Only a user's is (194869c) | `MastersWithSlowClocksDelayNoScan` |
| 10840203 | A tablet has no usable replica | A damaged replica was restored while a copy of its old extent ran. That copy's checksum failure marked it corrupt again. One peer lagged and the other was wiped, so each survivor waited for the other. | The report counts only if the replica still has one of the copied extents (ca5d216) | `ChecksumFailureOfAnEarlierCopySparesARestoredSource` |
| 40063747, 40112511, 40153536, 40182072, 40211679 | An extent file remains | At a shrunken rate, the pacer delayed a compaction step by 190 to 420 s, long after the last flush. The step pinned its inputs. | No step waits over 4 s (b78f7b2) | `NoStepWaitsLongerThanTheFlushRateIsKnown` (not run with its fix undone) |
| 40180249 | A final write outlives its retry record of 4 s | A delayed flush waited for a step that the pacer was already holding, for 10 s, and the write waited for the flush | A delayed flush releases the steps (b78f7b2) | `DelayedFlushDoesNotWaitForThePacer` |
| By reading | A tablet keeps two good copies for ever | The leader allowed the replacement of a voter whose copy kept failing, but no master asked for it: the server was live. | The leader reports that voter (70708ca) | `VoterWhoseCopyKeepsFailingIsReplaced` |
| By reading | A dropped tablet's replica could return without its seal | The copy could end before what the replica had acknowledged | 18f0161 | `copy_reaches_acknowledged_entries` |

Seeds 7520227, 9180093, 9470160 and 9720054 had a pending learner too. They were replayed later at their
commits, with each server's copy counters logged every 30 s, and failed at the same simulated times. All
four show the cause of the table's first row: a shrunken chunk, fetched once per round trip. In each, the
learner's server was still receiving bytes in the last interval, and none of its copies had failed since
the faults ended.

| Seed | Chunk | Copy rate at the end | Allowed rate | Remark |
|---|---|---|---|---|
| 7520227 | 303 bytes | 16 kB/s | 200 MiB/s | No new copy began in the last 150 s |
| 9180093 | 260 bytes | 38 kB/s | 1.6 MB/s | Began 116 s into the 180 s, after repairs at the same rate |
| 9470160 | 455 bytes | 35 kB/s | 1.9 MB/s | 12 MB in 150 s, for 26 other replicas |
| 9720054 | 309 bytes | 27 kB/s (the repair before it) | 0.86 MB/s | Began 145 s into the 180 s, after that repair |

The fix shifts these seeds, so they cannot confirm it.

Three fixes first had no test that failed without them. The probe's timeout and the number of spare
files had none. `MastersWithSlowClocksDelayNoScan` filtered a table with an unbounded range, so its
scan had a tablet and never asked a master.

Five failures were the simulator's:

| Seed | Symptom | Mistake | Change |
|---|---|---|---|
| 9010514 | The final drop finds no table | A drop that had timed out was in the catalog's log. It waited for a server that was down, and took effect during the final drops. | The final drops are part of the catalog's history, which is checked again. |
| 60004054 and 60006322 at da8fd71 | A vote is lost | The tablet's creation was abandoned, so its replica was deleted without a seal. After a restart, its old leader copied it again. No client knows such a tablet. | Votes and entries are checked only once a tablet has applied a command. |
| 60007204 at da8fd71 | A forced recovery is refused | An earlier bit flip in a log was detected only during the recovery, which made a third lost server. | The recovery runs only once no flipped bit remains. |
| 20330712 | The search exceeded its limit, on a key with 7,600 operations and 47 unknown outcomes | Each higher number of unknown outcomes repeated the whole search. | The search is breadth-first in that number, and skips a node if an earlier one had a superset of its unknown outcomes. The same history is valid, in at most 71,000 of 300,000 steps for each key. |

The catalog's search is exponential in its unknown outcomes. With
`--faults restored_disk_with_lagging_peer` alone, runs last up to 1,600 simulated seconds. Of 100 such
seeds, one exceeded the search limit and one the CPU limit. The masters' outage in that fault was
then shortened from 10 s to 4 s, which only hid the limit, so it is 10 s again. Of seeds 1 to 100 with that
fault alone, seed 16 exceeded the search limit at e0dc0d7. With all faults, 100,800 fresh seeds passed:
3,150 from each of 80000000, 80010000, ... 80310000.

That history has about 3,000 operations, of which 80 have unknown outcomes. The unseen creations of one name
were already ordered, but the search still tried each of them at every node, and each gives a state of its
own. It now tries only the first that is left, which any valid order can use in place of a later one. With
the product and the fault of e0dc0d7, seed 16 is then valid in 11,794 of 300,000 steps.

With `restored_files_without_witness` alone, one of 40 seeds kept 1.3 MB of log after its tables were dropped.
The log's limit follows the size of the checkpoints, and deletion records were too few bytes to make the next
release due. A deleted replica now counts with its checkpoint's size. `IdleServerReleasesTheLogOfDeletedReplicas`
shows that mechanism and fails without the change; the seed itself shifts with it.

## Forced recovery

The command may lose writes, so the histories cannot be checked if it runs under load. It runs
instead after the replicas have been found equal, where any loss is a bug.

**Found: a recovery that a power loss undid could not be repeated** (seed 60003166 at da8fd71). The
survivor reported its new configuration before that was synced, and lost it. The catalog then showed a
tablet with one live member, which the command skipped, so the tablet stayed unavailable. The report
now waits for the sync. `RecoveryThatAPowerLossUndoesCanBeRepeated` fails without that.

The first runs also showed that repeating the command can fail: once a lost server's replicas are all
replaced, the masters forget its address, and refuse the whole command. The simulated operator
leaves that address out, as a real one had to. The catalog now keeps such addresses, and accepts them.

## Runs with the durability checker and forced recovery

| Commit | Seeds | Forced recoveries | Failures |
|---|---|---|---|
| da8fd71 | 8,000 from 60000000 | About a tenth | 4, all described above |
| 9d6d49b | 7,000 from 61000000 | 564 | None |

## 102,000 fresh seeds without a failure

At `ca31182`: 6,000 seeds from each of 70000000, 70010000, ... 70160000.

## After the changes to failure detection, restores and repair pacing

| Commit | Seeds | Failures |
|---|---|---|
| `f337ab5` | 3,150 from each of 100300000, 100310000, ... 100610000 | 4 of 100,800 |
| `a9406f1` | 3,150 from each of 110300000, 110310000, ... 110610000 | None of 100,800 |
| `d8a5a43` | 3,450 from each of 120620000, 120630000, ... 120900000 | None of 100,050 |
| `5f0cb9a` | 3,150 from each of 130910000, 130920000, ... 131220000 | 1 of 100,800 |

**Found: a client reported that the masters belong to no cluster** (seeds 100352266, 100401929, 100480990
and 100521158). It counted consecutive answers of that kind, which had meant one from each master until a
call began to skip a silent one. It now counts distinct masters. `SilentMasterMayBelongToACluster` fails
without that. The 500 seeds that the change was first tested with could not have shown a rate of 1 in 25,000.

**A learner never catches up** (seed 131150248; large-tablets.md has the fix, which that seed predates).
Two tablets keep a pending change for 180 s without
faults. Their learner is streaming, but takes about three entries for every four that the clients write.
That seed's peer window is 289 bytes, against 8 MiB by default, so a catch-up round carries one or two
entries. Nothing slows the writers for a learner, because the two voters commit without it. The first guess
was frame pacing, but the seed fails the same way with pacing off after 60 s. No answer was wrong.
The throttle changes nothing until it acts, so it was later added to 5f0cb9a alone: the seed fails without it, and
passes with it after 77 refused writes.

## With witnesses, demotion and quarantine

| Commit | Fresh seeds | Failures |
|---|---|---|
| `7f4538e` | 3,000 | 200000068: the checker required an unwitnessed fence of a rolled-back voter |
| `ed29552` | 3,000 | 201001560 and 201002824: a server stayed degraded. 201002186: a server never became active. |
| `38e3fd3` | 2,000 | None |
| `b67c165` | 8,000 | The four below |

- **203003778 and 203005541,** "a candidate's clock is below the fence", were the checker's mistake. A trace of the messages
  showed delayed votes of terms 9 and 8, which it compared with fences of terms 11 and 12. Both pass on that commit with
  only the checker corrected.
- **203006364** and **203001170** are in the next table, as are the 2 failures of 8,000 seeds at `776e850`.

## With log rebuilds, read errors and duplicate addresses

Seeds marked * are from a variant with short fault phases, six times as many wiped disks and lost machines, and a
damage scenario in every seed. Writes were lost only in forced recoveries.

| Commit, or the same change before its rebase | Fresh seeds | Failures |
|---|---|---|
| `0fb2512` | 6,000 | 2 |
| `7713d7a` | 15,000 | 8 |
| `7fda248` | 9,600 | 2 |
| `5cf9e07` | 7,200; 19,200* | 0; 4* |
| `990cf53` | 3,600; 3,600* | 0; 2* |
| `549bf8b` | 5,200* | 3* |
| `28e2c87`, `eecc570` | 2,400 | 0 |
| `ace1493` (the final run, stopped early) | 45,000 | 1 |

| Seeds | Symptom | Cause | Change |
|---|---|---|---|
| 203001170 (by its position; not replayed), and 162 on a branch | One flipped bit quarantines a server | The bit was in the only batch header of a file whose marker a power loss had dropped. Without a valid header, the file counted as a spare, and was never searched. | The first header is corrected too. `FlippedBitInTheOnlyBatchHeaderOfAFileIsRepaired` |
| 300000575, 310021340, 310036371* | A server never becomes active, or never commits | Most of its witnesses were wiped, one after the other. Only half were waived, since servers might merely have exchanged addresses. | A successor that got its ID at that address always counts. `ServerRestartsAfterMostOfItsWitnessesWereWiped`. It replaces a fix for replaced masters only. |
| 310042877* | The masters never elect a leader | By the log, a new master took the only server that it knew as its sole witness, and that machine was lost during the next change. | An empty server takes no sole witness. `EmptyServerDoesNotDependOnTheFirstServerThatItLearnsOf` |
| 310004170, 310013653, 310022775, 310043737* | A quarantined directory is removed after a forced recovery | It had no readable checkpoint. | See [quarantine.md](../decisions/quarantine.md) |
| 310005177, 310012810, 310013330 | A server with a duplicate address quarantines its empty directory | A master that had just started accepted it. | The same |
| 310055700*, 310056601* | A forced recovery loses a write, although one quarantined log has it | The new salvage set aside the entries after a checkpoint whose next entry was released, and forgot them at a gap. | They are kept. Both seeds then pass. `LogSalvageTest`. Two guesses by reading came first, and changed neither seed, but were real: entries whose checkpoint was released, and lost watermarks of writers. |
| 310007571 | A tablet has no leader after a forced recovery | An uncommitted joint configuration | The same. `TabletThatLosesItsMajorityInAnUncommittedJointConfigurationIsRecovered` |

These were the simulator's:

| Seeds | Symptom | Mistake | Change |
|---|---|---|---|
| 204003498; probably 203006364 | "has removed what may be a last copy" | The scenario destroyed the parity by inverting bits, and its second damage inverted them back. The log was repaired. | It overwrites instead. |
| 204006804, 310060913* | A server never becomes active | Three of its five witnesses were gone, and the simulated operator named only two in `--lost-witnesses`. | It names all lost machines. |
| 310001717, 310014199 | A group with a live majority never commits | Two machines were lost while a server was down, or within 80 ms, and then a third of its five witnesses. No safe rule survives that. | After a lost machine, the next loss waits until no server has two silent witnesses. The server now logs the cause. |
| 310040228* | A forced recovery loses writes | The simulated operator ran it while the masters took the server with the best quarantined copy for dead. The manual says to wait. | It waits. The masters also wait 10 s for such a server, whatever the repair delay. |
| 314* | A server never becomes active | Two wiped disks and a lost machine within 0.8 s took three of its five witnesses. | The loss of a machine waits in the same way. |
| 310062600* | "has removed what may be a last copy" | Ordinary repairs replaced every replica, so the two victims had held no majority; presumably one was a learner. | The scenario checks their configurations. |
| 300000843 | A server never becomes active | Every start of a crash loop queued work on a disk that was 4,000 times slower, until minutes were queued (inferred from the log). | A start waits for the end of the one before. |
| 400024369 | "has a pending change" after 180 s without faults | Two of five servers were lost, and a throttled copy took up to 20 s. Repair took 83 s, and rebalancing was still under way. With a longer `kConvergenceTimeout`, the same trace is healthy after 186 s and passes. | None in `ace1493`, where it fails. |

## Speed

A seed's profile is flat: no function has over 5%, and the checkers take 4%. CPU time for the same seeds, with equal
trace hashes, on a saturated machine whose noise is about 5%:

| Change | Gain |
|---|---|
| Free lists instead of the C library's allocator | 17% |
| Profile-guided and link-time optimization, on top of that | 13% |
| Link-time optimization alone; huge pages; two heaps of 128-bit keys as the event queue | None |

## Open: a start is charged at the price of an overload that has ended

Seed 317 fails at 52e3cd0 with "tserver4 is not active". A model that reviewed fixes and wrote none of the code found it.
The server rebuilds its log of about 170 tiny files during a `disk_overload` of 1.9 s with a factor of 4,656. A simulated
start is one task, so all 688 of its transfers get that price, and the server is busy for 296 s. A trace of the transfers
shows this. The first guess, that the rebuild reads one file again for each record, was wrong: it reads each file four
times. The cause is in the simulator's cost model, which should shorten a running task when the overload ends. It is
unchanged, so about one seed in a thousand can fail this way.

## Open: a destroyed summary that is read as a torn write

Of 700 fresh seeds at 5016575, seed 900547 fails with "tserver1 has removed what may be a last copy". The scenario destroys
the last log summary of a second server and assumes that it is quarantined. That server instead discards a torn write and
starts with all of its replicas, so the tablets keep a majority, are repaired, and the first server's quarantine is
superseded. Presumably the summary was in the log's last batch; that is inferred from the log, and not confirmed. The run
ends before its rows are read again. The scenario is unchanged.

## Open: a start after the loss of two witnesses

Seed 8100440 fails at ea567f2 with "tserver0 is not active". It is the [documented wait](../../docs/witnesses.md#when-witnesses-are-missing)
of a start while two witnesses and a peer are down, and no new bug. tserver1 and tserver3, two of that server's five witnesses,
are lost at 1.3 and 6.2 s, and tserver3 is also a voter of its tablet. The server restarts four times by 8.1 s, and never
replaces either witness. Its log asks for `--lost-witnesses` with the ID of tserver3, which the simulated operator does not
pass. The simulator is unchanged, and the seed was not run with that flag.

# A review of changed tests

A model that wrote none of these changes compared each test with its predecessor, and changed only tests.
[restored-checks.md](restored-checks.md) is an earlier review. The new tests showed no unlisted bug. They were not run against planted bugs.

## Tests that were weakened before c3bcac13

| Change | Verdict | What remains weaker |
|---|---|---|
| Cluster tests run on idle cores, and a reader's unknown outcome became a known issue (0b66bebc) | That bug is fixed. `test_hedged_write_without_the_role_is_denied` pauses a server. | CI does not load those tests on purpose |
| The benchmark repeats its last check (05612469) | The [early verdict](verdict-from-witness-lists.md) is fixed, and `MasterWitnessTest.HealthyVerdict*` assert that with 26 seeds. | The benchmark now [waits through any unhealthy verdict](../bugs/benchmark-fails-a-correct-run.md) but a mismatch, so it shows no relapse |
| A victim that leads nothing fails no benchmark (d4cc3975) | Not restored, since it is the product's behavior | An outage figure can come from a run without a failover. Only `probed_tablet_count` hints at that. |
| A delay of 40 ms was chosen with one seed (e6346faa) | The test is unchanged. A [later fix](../bugs/light-packet-loss-delays-scans.md) passed 30 of 30 seeds, instead of 25. | The constant still has no evidence beyond noise |
| Seven failing seeds were deleted (2cf192f1) | Right: a seed does not keep its trace. Their [causes](../bugs/failing-simulator-seeds.md) have directed tests or corrected scenarios. | The journal has no later sweep of 40,000 seeds |
| The pin test counts only the tablet's bytes (79674e2b) | As strict, with `StuckCopyPinsOtherRecordsOnlyWhileTheDiskHasSpareSpace` | |
| `RestartSiteWithoutOneMachine` excuses servers by `silent_witnesses` (79674e2b) | Not restored. The old expectation exceeded the promise, and `Host` exposes no list of witnesses for an exact one. | After the loss of a machine, a server that keeps a silent witness too long excuses itself |
| The tests of servers that were down while the masters were replaced (eef870ef) | **Restored** for masters that are stopped before their removal: `MasterWitnessTest.KnownIssue*`, for a master and a tablet server | |
| `ServerThatIsCutOffSince*` (98e376a2) | **Restored** for both recoveries: `KnownIssueNamedServersBehindAPartitionAcknowledgeAWrite` and `KnownIssueServersThatAForcedRecoveryNamedAcknowledgeAWrite` | No test has a silent server that nobody knows and that keeps running |
| Seven of eight `JoinOutlasts*` tests (fb2a807f) | d7018ccd had restored one. `RepeatedReadErrorTest` **restores** the other six. | They use one segment layout. Only the first command must be refused, because a join now outlasts its command. |
| `RecoveryWaitsForUnreadableEntries*` (fb2a807f) | fb508cb2 had restored it as `RecoveryOutlastsLongErrorsOfALiveOrQuarantinedLog` | |
| A drain test waits for all reports (c3bcac13) | fb508cb2 had added the avoided case: `test_drain_fails_until_the_server_has_reported_after_a_recovery` | |
| A log test keeps its candidate from leading (75ed91aa) | The avoided case is **added**: `CandidateThatLedKeepsTheRowsOfUnreadableEntries`. No row is lost. | That recovery needs `--accept-loss`, although the candidate has every row |
| A restore test's kill became a mock (5f6f5fdf) | As strict. The table whose server it killed no longer exists, and another test still kills a server before the rename. | The path for masters of 0.4.0 has no fault test |
| `StoredDataTest` lifts a limit (5f6f5fdf); `Dim Sum` is rejected (09119ef9) | The first asserts the refusal and still compares all rows. The second follows a known issue. | |
| `RunTimingDependentCheck`, skipped set-ups and timeouts in `test_known_bugs.py`, scripts that are not strict, two seeds of gray failures, assisted starts | Not changed. Each would otherwise fail CI by chance. 0.6.0 made `CopyOfAGrowingStateGainsOnTheWrites` a normal test. | They cannot show a regression. A script with a broken set-up shows only in the list of skips. |

## Tests that changed after b12129ec

| Test | Verdict |
|---|---|
| `test_decimal_comma_of_another_column_*` | Stricter. It had asserted a misreading. It now asserts the refusal, and the former result for an unambiguous file. |
| `RecognizesAMachineUnderSeveralHostNames` | **Was weaker.** With two witnesses on each of two machines, it no longer showed that two host names of another machine count once. `TakesOneOfTheHostNamesOfEachOfThreeOtherMachines` does. |
| Spark's fencing tests with `checkRetries=false` | **Were weaker.** The option is needed to reach the tablets' fence, but three tests had lost the default, and one of them must succeed. They now run with both values. |
| `JobOrderTest` | As strict, with two more tests. The submission test follows the product: only a writer name needs the cluster. It no longer submits with the empty name. |
| `test_exported_tombstones.py` | Stricter. An expected failure became a refusal, in three formats. |
| `OversizedSummaryCoversOnlyLaterRecords` | Stricter. Every summary must decode, and one that is not archived must meet both limits. |
| The script `large_row_exceeds_memory_limit` | **Still weaker.** Its rows are now refused, which `IsolationTest` asserts. No strict test measures resident memory with rows at the limit: 60 of 64 MiB is too close for CI. |
| The suppression `Status::Unref` | As strict. It adds the frame of a function that only calls the one that was already suppressed. |

## The twelve files with the most removed lines since c3bcac13

| File | Verdict |
|---|---|
| `marks_test.cc`, `encoding_test.cc` | Moved unchanged to `delete_vector_test.cc` and `integer_encoding_test.cc` |
| `master_recovery_test.cc` | The fixture moved. An expected failure became a refusal, and `--lost` must also name a table, which is asserted. |
| `damaged_survivor_test.cc` | Each test runs with two layouts. Those that give up data now pass `accepts_loss`, and others assert the refusal. |
| `in_place_copy_never_fits.py`, `many_renames_expire_snapshot.py` | Fixed, and replaced by `CopyInPlaceTest` and `ManyRenamesTest`, in the simulator only |
| `large_row_exceeds_memory_limit.py` | See above |
| `DeferredSinkTest.java` | Stricter. It awaits a row of an undeferred sink, where it had slept. |
| `tablet_store_test.cc` | As strict. Writes are paced instead of flushes, with the same factor of two and the same 100 ms. |
| `row_workload.cc`, `test_witnessing_model.py`, `simulated_cluster_fixture.cc` | Code moved, and options were added. No check was removed. |

## Expected failures for lost data and wrong answers

| Known issue | Test |
|---|---|
| A retried Spark task lacks a few keys | New: `knownIssueRetryThatLacksOneUnsampledKeyLeavesItsRow` |
| JDBC's fractions, timestamps, time zone and `BigDecimal` | `JdbcDriverTest.knownIssue*` |
| IDs are reused below feature level 5 | New, for a table: `UnfinalizedClusterTest`, on the stored data of 0.5.0 |
| The export of an old replica | `test_known_issue_export_of_a_rolled_back_replica_fails`. None has the log file that lost all but its header. |
| A missed drop of a range | New: `MissedDropTest.KnownIssue*` |
| Fast clocks and a rolling retention | New, for both triggers: `ClockJumpTest.KnownIssue*` |
| A client of 0.5.0 resends DDL | New: `ResentDdlTest.KnownIssue*`, with that release's request |

The rows on an undone drop of a rolling range, a damaged standby and Flink's older savepoints were not part of this review.

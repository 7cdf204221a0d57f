# Journal

Each entry was written when its decision was made or its bug was fixed. It has the options, the measurements and the
wrong guesses, and describes the code of that time. The [manual](../README.md#documentation) describes today's.

## Decisions

- [Early suspicion, by a few monitors](decisions/adaptive-failure-detection.md)
- [jemalloc in nyalad](decisions/allocator.md)
- [Tablets split by a modelled load, into many parts at once](decisions/automatic-splits.md)
- [The baseline](decisions/baseline.md)
- [A change stream from the stored versions](decisions/change-stream.md)
- [The shared log is the only mutable file](decisions/checkpoints-in-the-log.md)
- [CI on 8 cores](decisions/ci-on-eight-cores.md)
- [The client's CPU per row](decisions/client-cpu-per-row.md)
- [How a client leaves a failed server](decisions/client-failover.md)
- [Scan requests and lookups with many tablets](decisions/client-requests-at-scale.md)
- [Order and timeouts of a client's writes](decisions/client-write-ordering.md)
- [The cluster check at 2 million tablets](decisions/cluster-check.md)
- [Lookups of rows that are not cached](decisions/cold-lookups.md)
- [Compaction is paced by the flush rate](decisions/compaction-pacing.md)
- [Size tiers, a garbage estimate, and history that is never merged with live rows](decisions/compaction-policy.md)
- [Concurrent CI](decisions/concurrent-ci.md)
- [Conditional writes and atomic groups](decisions/conditional-writes.md)
- [A refused task passes the shared fence with the time of its confirmation](decisions/confirmed-attempts.md)
- [The cost of the correctness fixes](decisions/cost-of-correctness-fixes.md)
- [DDL that cannot take the cluster down](decisions/ddl-limits.md)
- [The stages of a DDL operation](decisions/ddl-stages.md)
- [A delay-based window for copies and scans](decisions/delay-window.md)
- [Stored delete vectors](decisions/delete-vectors.md)
- [Pacing background disk transfers](decisions/disk-pacing.md)
- [Disk space](decisions/disk-space.md)
- [The duration of the history test](decisions/duration-of-the-history-test.md)
- [Measurements of releases 0.2.0 to 0.4.0](decisions/earlier-measurements.md)
- [The descriptor table is sized at the start](decisions/event-loop-stalls.md)
- [Expiry that no jump of the clocks can hasten](decisions/expiry-clocks.md)
- [Serving before the term's first entry commits](decisions/failover-steps.md)
- [Failure detection and elections without per-group heartbeats](decisions/failure-detection.md)
- [Rolling upgrades through feature levels](decisions/feature-levels.md)
- [Reading users' files](decisions/file-import.md)
- [The first scan of new rows](decisions/first-scans.md)
- [Flight SQL and write callbacks](decisions/flight-sql.md)
- [The Flink SQL sink assumes nothing from the changelog mode](decisions/flink-defers-every-query.md)
- [The Flink sink defers a changelog to its checkpoint, and does not interpret retractions](decisions/flink-retractions.md)
- [Scans that followers serve](decisions/follower-scans.md)
- [Pacing small frames](decisions/frame-pacing.md)
- [Failover at 400,000 rows/s on one machine](decisions/full-load-failover.md)
- [Where the time goes at full size, after the fixes for stalls](decisions/full-size-after-stall-fixes.md)
- [Where the time goes at full size](decisions/full-size-baseline.md)
- [Gets fail with a live majority once too few witnesses answer](decisions/get-needs-witnesses.md)
- [Grants](decisions/grants.md)
- [Gray failures on real machines](decisions/gray-failure-runs.md)
- [One health verdict, and pages that ask on demand](decisions/health-verdict.md)
- [Hedged and relayed requests](decisions/hedged-requests.md)
- [The history test](decisions/history-test.md)
- [The CPU of an idle server with 32 peers](decisions/idle-heartbeats.md)
- [The Java client and its connectors](decisions/java-client.md)
- [Jobs without a writer name share one fence, and running ones fall back to their own](decisions/jobs-share-a-fence.md)
- [Repairing a large tablet under full load](decisions/large-tablets.md)
- [The leader resolves writes to full rows](decisions/leader-evaluates-writes.md)
- [A new leader of the masters skips IDs](decisions/leaders-skip-ids.md)
- [How the load generator checks its answers](decisions/load-generator.md)
- [Load and bytes take precedence over counts, through one ledger](decisions/load-placement.md)
- [Scanning 1,900,000 nearly empty tablets](decisions/location-cache.md)
- [The log goes first on a saturated disk](decisions/log-priority.md)
- [Repairing a damaged log](decisions/log-repair.md)
- [The event loop's CPU time per row](decisions/loop-cpu-per-row.md)
- [A master's cost follows changes](decisions/master-change-cost.md)
- [The leader master's loop at 200,000 tablets](decisions/master-loop-cost.md)
- [A recovery of the masters needs every tablet server, or bans it](decisions/master-recovery-needs-every-server.md)
- [Commands across a cut link](decisions/master-relay.md)
- [What the master stores, and how it finds work](decisions/master-view.md)
- [Part of the memory limit stays outside the budgets](decisions/memory-limit.md)
- [Marks are computed by the first scan, not by the flush](decisions/merge-on-first-read.md)
- [Merge on write, and columnar copies of memtables](decisions/merge-on-write.md)
- [The metrics library](decisions/metrics.md)
- [Failures of several links or servers](decisions/multiple-failures.md)
- [Name resolution and hosts with several addresses](decisions/name-resolution.md)
- [Reacting to the stalls of noisy machines](decisions/noisy-machines.md)
- [Exporting a damaged replica offline](decisions/offline-export.md)
- [One event loop per server](decisions/one-event-loop.md)
- [The write throttle steers by latency, and rejects until its rejections are replaced](decisions/overload-latency.md)
- [Back pressure starts in the client's window, and large requests wait in their sockets](decisions/overload.md)
- [200 servers on each machine](decisions/packed-servers.md)
- [Packets and syncs per row](decisions/packets-per-row.md)
- [Bulk file traffic stays out of the page cache](decisions/page-cache.md)
- [Page encodings for fewer bytes per row](decisions/page-encodings.md)
- [Placement with bounded peer sets](decisions/placement.md)
- [Planted bugs](decisions/planted-bugs.md)
- [Wake-ups in a point read](decisions/point-reads.md)
- [Elections for idle tablets wait](decisions/postponed-elections.md)
- [The event loop and RPC](decisions/process-runtime.md)
- [Purging deleted values](decisions/purge.md)
- [The Python client: conversions and pushdown](decisions/python-client.md)
- [Quarantine, and recovery from it](decisions/quarantine.md)
- [Evaluating queries on the servers](decisions/query-pushdown.md)
- [Cost of scans, point reads and location lookups](decisions/read-path.md)
- [A forced recovery takes the newest replica, and retains the others](decisions/recovery-retains-candidates.md)
- [Measuring release 0.5.0 beside 0.4.0](decisions/release-0-5-measurements.md)
- [Write latency during a repair](decisions/repair-latency.md)
- [The end of a repair](decisions/repair-tail.md)
- [Creating and deleting replicas safely](decisions/replica-identity.md)
- [Checks that were weakened after they failed](decisions/restored-checks.md)
- [A restore that no reachable witness has seen](decisions/restored-files.md)
- [Retry records live in each tablet, and are pruned lazily](decisions/retry-records.md)
- [Names that pass to another column or table](decisions/reused-names.md)
- [A review of changed tests](decisions/review-of-changed-tests.md)
- [Rolling ranges, and bucket counts per range](decisions/rolling-ranges.md)
- [One sync per round on real machines](decisions/round-alignment.md)
- [One row encoding from the client to the memtable](decisions/row-encoding.md)
- [What only showed with hundreds and thousands of servers](decisions/scale-runs.md)
- [Witnesses, early suspicion and demotion at 300 and 3,000 servers](decisions/scale-with-witnesses.md)
- [Cache misses, batches and copies in scans](decisions/scan-cache-misses.md)
- [Copies, cold passes and page widths in scans](decisions/scan-copies.md)
- [Scheduling groups](decisions/scheduler.md)
- [Memtable and segment layout, and what each tuning step gained](decisions/segment-format.md)
- [What a segment stores, and for which reads](decisions/segment-layout.md)
- [Gets and single-row writes of separate clients](decisions/separate-clients.md)
- [Leadership follows health](decisions/server-health.md)
- [A dying server closes its sockets before its memory is freed](decisions/socket-closure-at-death.md)
- [Splits in the catalog](decisions/split-catalog.md)
- [How a client follows a tablet split](decisions/split-routing.md)
- [The fixed cost of a SQL statement](decisions/sql-fixed-cost.md)
- [Keeping leaderships where they are on noisy and saturated machines](decisions/stability-at-scale.md)
- [A standby cluster](decisions/standby-cluster.md)
- [Measuring the steady state](decisions/steady-state-benchmarks.md)
- [The late write of a superseded Flink or Spark attempt overwrote newer rows](decisions/superseded-attempts.md)
- [What grows in 15 minutes of ingest](decisions/sustained-ingest.md)
- [The steady state on real machines](decisions/sustained-on-real-machines.md)
- [Creating 2,000,000 tablets](decisions/tablet-creation.md)
- [Tablets are found by their bounds](decisions/tablet-lookup.md)
- [A tablet splits in its own log, and its children share its extents](decisions/tablet-split.md)
- [Mutual TLS](decisions/tls.md)
- [2 TB on a server with 64 GiB](decisions/two-terabytes.md)
- [A verdict from the actual witness lists](decisions/verdict-from-witness-lists.md)
- [Version columns, scans of changes, and backups](decisions/versions-and-changes.md)
- [The write-ahead log: torn tails, recycling and prewriting](decisions/wal-design.md)
- [Fewer witness calls under load](decisions/witness-calls.md)
- [Witnessing a write before acknowledging it](decisions/witnesses.md)
- [Writes wait for memory, oldest first, and refusals are paced](decisions/write-admission.md)
- [Where a `freight` row's CPU time goes](decisions/write-path-profile.md)
- [Write rounds](decisions/write-rounds.md)
- [Why writes stalled in the steady state](decisions/write-stalls.md)
- [The client delays and rejects whole writes](decisions/write-throttle.md)
- [The repair of a zone](decisions/zone-repair.md)

## Bugs

- [An interrupted planned promotion stopped its standby for good](bugs/abandoned-promotion-stops-standby.md)
- [A replica with an unreadable checkpoint did not vote](bugs/absent-replica-does-not-vote.md)
- [Added columns took merges and scans past the memory limit](bugs/added-columns-exceed-memory-limit.md)
- [The masters admitted more schemas than the servers could hold](bugs/admitted-schemas-exceed-memory-limit.md)
- [A refusal's advice removed the only replica of rebuilt tablets](bugs/advice-loses-rebuilt-tablets.md)
- [An alteration expired a snapshot within `history_retention`](bugs/alteration-expires-valid-snapshot.md)
- [An alteration skipped a tablet that a repeated recovery then rebuilt](bugs/alteration-skips-recoverable-tablet.md)
- [An alteration skipped a tablet with one voter and one learner](bugs/alteration-skips-tablet-with-learner.md)
- [A retention of `3M` was three minutes, and one of 99,999 days was 36,500](bugs/ambiguous-and-shortened-retentions.md)
- [The audit log omitted two actions, and a certificate's name emptied the activity report](bugs/audit-log-and-certificate-names.md)
- [The audit log omitted refused roles and accepted repetitions](bugs/audit-log-omits-requests.md)
- [The audit](bugs/audit.md)
- [Backticks bypassed the read-only SQL's list of functions](bugs/backticks-bypass-function-list.md)
- [A backup that ran across a forced recovery completed, but could not be restored](bugs/backup-across-recovery-cannot-be-restored.md)
- [A backup during a restore became its source](bugs/backup-during-restore-replaces-source.md)
- [An unfinished backup failed after two columns exchanged their names](bugs/backup-fails-after-column-swap.md)
- [A backup never finished if a range was replaced while it was planned](bugs/backup-fails-after-range-replacement.md)
- [A backup mixed rows from before and after a forced recovery](bugs/backup-mixes-rows-across-recovery.md)
- [A backup of a standby lacked the source's rolling ranges and retention](bugs/backup-of-standby-loses-rolling-ranges.md)
- [A backup failed if a column was renamed or dropped while it was planned](bugs/backup-planning-fails-during-rename.md)
- [A restored table revived a deleted key](bugs/backup-revives-deleted-key.md)
- [Backups failed again and again in plain use](bugs/backups-that-keep-failing.md)
- [The benchmark failed a correct run](bugs/benchmark-fails-a-correct-run.md)
- [A stalled log collector turned the loss of one server into an outage](bugs/blocked-stderr-stops-failover.md)
- [A copy of a disk that ran for seconds leaves the original without witnesses (open)](bugs/brief-copy-leaves-original-without-witnesses.md)
- [Brief read errors marked every replica as corrupt for good](bugs/brief-read-errors-stop-repair.md)
- [A read with a short timeout reported `DataLoss` although two replicas were intact](bugs/brief-read-reports-data-loss.md)
- [The values of the lowest bucket were not grouped](bugs/bucket-near-minimum.md)
- [Concurrent bulk inserts deposed their leader](bugs/bulk-inserts-depose-leader.md)
- [A comma in the first quoted name counted as padding](bugs/byte-order-mark-strips-cell-spaces.md)
- [A C or Java condition was read in the units of a dropped column](bugs/c-scan-stale-condition.md)
- [An interrupted catch-up started again at the same timestamp](bugs/catch-up-starts-again.md)
- [`cluster recover` never succeeded after repeated recoveries of the masters](bugs/chained-master-recoveries-outrun-the-clock.md)
- [A scan of changes gave deletes without their versions](bugs/change-scan-lacks-version.md)
- [`nyala table changes` spelled a dropped range's bounds unlike its rows](bugs/changes-command-misspells-dropped-range.md)
- [`cluster check` passed although two masters were full](bugs/check-misses-full-masters.md)
- [The cluster check never passed in a large cluster](bugs/check-never-passes-with-slow-machines.md)
- [`cluster check` reported a refused certificate or role as a fault of the cluster](bugs/check-reports-refusal-as-outage.md)
- [A pinned, damaged log was checkpointed without end](bugs/checkpoints-without-end.md)
- [A running client's scans lacked a range whose drop a restore had undone](bugs/client-keeps-undone-version.md)
- [A running client never found the masters that had replaced its own](bugs/client-misses-replaced-masters.md)
- [A client that had opened a standby kept reading it after its damage](bugs/client-reads-damaged-standby.md)
- [A running client read a damaged standby that had a tablet without a majority](bugs/client-reads-incomplete-standby.md)
- [A clock that was wrong for 5 s dropped every rolling range](bugs/clock-jump-drops-ranges.md)
- [Closing a client left a scan's read blocked forever](bugs/close-hangs-scan-read.md)
- [The cluster check reported a leadership transfer as an outage](bugs/cluster-check-reports-a-leadership-transfer-as-an-outage.md)
- [`--create` read codes as dates, and time ranges as UTC offsets](bugs/codes-inferred-as-times.md)
- [Two concurrent drains were both accepted](bugs/concurrent-drains-leave-too-few-servers.md)
- [A connection by host name stayed with the wrong server](bugs/connection-stays-with-wrong-server.md)
- [The delete of a row whose range was dropped failed a Flink job at every restart](bugs/connector-delete-outside-ranges.md)
- [An earlier Flink or Spark job superseded a later one with its writer name](bugs/connector-jobs-change-their-order.md)
- [A replay revived a deleted row in a mirror or a copy](bugs/copies-lose-delete-versions.md)
- [A copy that was larger than the free space was repeated without end](bugs/copy-larger-than-free-space.md)
- [A copy of a cluster took over its original](bugs/copy-takes-over-its-original.md)
- [Recoveries from a copy without a timestamp overflowed the schema numbers](bugs/copy-without-timestamp-overflows-schema-numbers.md)
- [`cluster recover` did not say that its survivor was corrupt](bugs/corrupt-survivor-is-not-reported.md)
- [A costly query kept the workers after its timeout](bugs/costly-query-blocks-scans.md)
- [`--create` stored dates that match `--date-format` as text](bugs/create-ignores-date-format.md)
- [An export's escaped header could not be imported](bugs/csv-export-header-escaped.md)
- [A CSV directory was refused if it supplied a key column](bugs/csv-partition-key-refused.md)
- [Ctrl-C did not interrupt a writer that threads share](bugs/ctrl-c-shared-writer.md)
- [A cut link between a leader and the only spare server blocked repair](bugs/cut-link-to-spare-blocked-repair.md)
- [A cut-off leader with a delayed follower takes three elections](bugs/cut-off-leader-with-a-delayed-follower.md)
- [A damaged log delayed a start by minutes, and SIGTERM did not end it](bugs/damaged-log-delays-start.md)
- [A flipped bit in a manifest restored wrong rows](bugs/damaged-manifest-restores-wrong-rows.md)
- [A tablet that was rebuilt from a damaged survivor kept one replica](bugs/damaged-survivor-is-never-replicated.md)
- [A forced recovery deleted damaged survivors that had the missing rows](bugs/damaged-survivors-are-deleted.md)
- [A data row was taken for the header](bugs/data-row-taken-as-header.md)
- [A time in `--date-format` was stored as midnight](bugs/date-format-drops-time.md)
- [Other DDL stopped rolling ranges, their expiry, and splits](bugs/ddl-starves-rolling-ranges.md)
- [One import read `2.500` as 2500 in one file and as 2.5 in the next](bugs/decimal-separator-differs-by-file.md)
- [`cluster recover` failed on a survivor that deferred applying](bugs/deferred-apply-aborts-recovery.md)
- [Deleted rows kept their space on a quiet server](bugs/deleted-rows-keep-space.md)
- [Tablet servers lacked the description that an idle client needed without masters](bugs/descriptions-need-masters.md)
- [A client with a round trip above 200 ms could never connect](bugs/distant-client-cannot-connect.md)
- [Servers with a round trip of 800 ms elected no leader](bugs/distant-servers-elect-no-leader.md)
- [Documented forms were refused, or not pushed down](bugs/documented-filters-refused.md)
- [Month-first dates with dots were stored with day and month exchanged](bugs/dotted-month-first-dates-swapped.md)
- [Any stopped server made short rolling ranges reject current rows](bugs/down-server-delays-rolling-ranges.md)
- [A server that is down while the masters are replaced keeps them as witnesses](bugs/down-server-keeps-removed-witnesses.md)
- [A drain released a disk with the only replicas of an omitted range](bugs/drain-ignores-omitted-replicas.md)
- [A drain succeeded for a server whose omitted replicas were unknown](bugs/drain-overlooks-unreported-replicas.md)
- [A drain reported success while the server held replicas](bugs/drain-succeeds-after-address-change.md)
- [Retired servers stopped the expiry of ranges](bugs/drained-servers-stop-range-expiry.md)
- [The tombstone of a drop blocks the import and the repair of a revived tablet](bugs/drop-tombstone-blocks-revived-tablet.md)
- [A user's handle of a dropped table gave `PermissionDenied`](bugs/dropped-table-refuses-its-user.md)
- [A master of 0.5.0 acknowledged a change of `auto_split`, and ignored it](bugs/earlier-master-ignored-auto-split.md)
- [Elections stalled while one server was cut off and another was slow](bugs/elections-stalled-in-partial-partition.md)
- [Stored text reached the terminal through error messages](bugs/error-prints-terminal-escapes.md)
- [A server whose reserve had run out could not be started](bugs/exhausted-reserve-blocks-start.md)
- [One unavailable tablet stopped the rolling ranges](bugs/expired-range-stops-rolling.md)
- [Exports misread a replica that a forced recovery had rebuilt](bugs/export-after-forced-recovery.md)
- [An export reported a complete file although the newest log file was missing](bugs/export-ignores-missing-log-file.md)
- [A server whose flushes failed blocked its tablets](bugs/failing-flush-blocks-writes.md)
- [Seven failing seeds of the simulator](bugs/failing-simulator-seeds.md)
- [Two clients' decisions about the feature level](bugs/feature-level-decided-too-early-or-late.md)
- [The fifth audit](bugs/fifth-audit.md)
- [The files of one import disagreed silently](bugs/files-disagree-silently.md)
- [The final seeds and bug scripts of 0.5.0](bugs/final-checks-0-5.md)
- [Finalization relied on old heartbeats, and returned before the servers stored the level](bugs/finalization-is-not-a-barrier.md)
- [One foreign master decided the cluster of a client or an empty server](bugs/first-answer-chooses-the-cluster.md)
- [The first hash bucket never freed deleted rows](bugs/first-hash-bucket-keeps-garbage.md)
- [The first lookup after bulk upserts blocked the event loop](bugs/first-lookup-blocks-loop.md)
- [The first table was refused just after `cluster init`](bugs/first-table-refused-after-init.md)
- [Read errors at a start dropped intact log records for good](bugs/flaky-reads-at-boot-lose-rows.md)
- [Parameters of `nyala serve` got wrong types and values](bugs/flight-parameters-changed-values.md)
- [A restored Flink job without checkpoints reverted its last changes](bugs/flink-bounded-restore-reverts-rows.md)
- [Readers missed a row whose update a Flink checkpoint had split](bugs/flink-checkpoint-hides-updated-row.md)
- [A Flink checkpoint completed after a failed write](bugs/flink-checkpoint-passes-failed-write.md)
- [A compiled Flink plan bypassed the refusal of mini-batches](bugs/flink-compiled-plan-leaves-stale-row.md)
- [The replay of a Flink DataStream program left the rows of its failed attempt](bugs/flink-datastream-replay-leaves-rows.md)
- [The Flink sink took the updates of a deduplication for retractions](bugs/flink-deduplication-is-retracted.md)
- [The Flink SQL sink applied an update as a delete and an insert](bugs/flink-filtered-update-deletes-row.md)
- [A bounded Flink job that restarted during its final write left rows of both attempts](bugs/flink-final-write-is-repeated.md)
- [With `ignore-update-before`, the updates of a Flink join erased omitted columns](bugs/flink-ignore-update-before-erases-columns.md)
- [A Flink join of two aggregates left rows that were not in its result](bugs/flink-join-condition-leaves-stale-rows.md)
- [A left join loses its left row](bugs/flink-left-join-loses-left-row.md)
- [A Flink job that was restored from an older savepoint kept its later rows](bugs/flink-older-savepoint-leaves-rows.md)
- [A parallel Flink join deleted the rows of a table with a version column](bugs/flink-parallel-join-loses-rows.md)
- [A paused job manager let its subtask overwrite the rows of its successor](bugs/flink-paused-job-master-confirms.md)
- [The drop of a table's last range hid a Flink job's later checkpoints](bugs/flink-progress-is-dropped-with-range.md)
- [The replay of an insert-only Flink query left the failed attempt's rows](bugs/flink-replay-counts-events-twice.md)
- [A Flink replay leaves rows that the query has retracted](bugs/flink-replay-leaves-stale-rows.md)
- [A Flink sink could not be rescaled from or to parallelism 1](bugs/flink-rescaling-from-one.md)
- [A Flink restore found the columns of its stored changes by name](bugs/flink-restore-finds-columns-by-name.md)
- [The Flink sink deleted a row whose update was still to come](bugs/flink-retraction-released-early.md)
- [An insert-only Flink query left older values of its keys](bugs/flink-sink-reorders-inserts.md)
- [A skipped row cancelled the delete before it](bugs/flink-skipped-row-cancels-delete.md)
- [With `sink.skip-rejected-rows`, the Flink sink retained every update of a key](bugs/flink-skipping-sink-retains-updates.md)
- [Rows that a tablet refused were reported as invalid values](bugs/flink-skips-valid-rows.md)
- [An aligned checkpoint splits an update that a source emits as two records](bugs/flink-source-splits-update.md)
- [A Flink union reordered a changelog, and retracted rows stayed](bugs/flink-union-reorders-changelog.md)
- [A running Flink job erased a column that was added after its start](bugs/flink-update-erases-added-column.md)
- [A watermark or a savepoint separated the two records of a Flink update](bugs/flink-watermark-splits-update.md)
- [An import rounded `1000000100` to the `float32` 1000000128](bugs/float-import-rounds-whole-numbers.md)
- [A follower's backlog took its server's memory](bugs/follower-backlog-takes-memory.md)
- [A forced recovery applied replaced entries, and printed a false time](bugs/forced-recovery-applies-replaced-entries.md)
- [`cluster recover` chose a stale or a damaged survivor](bugs/forced-recovery-chooses-wrong-survivor.md)
- [Three cases in which `cluster recover` left a table unusable](bugs/forced-recovery-dead-ends.md)
- [A forced recovery gave up data that could still be saved](bugs/forced-recovery-gives-up-data-unasked.md)
- [A forced recovery lost rows of which an intact record existed](bugs/forced-recovery-ignores-intact-entries.md)
- [A forgotten split parent was copied again, and the checker missed a vote](bugs/forgotten-parent-is-copied-again.md)
- [A forked child kept its parent's sockets, and destroyed its DuckDB](bugs/forked-child-keeps-client-resources.md)
- [Masters that resumed after `master recover` deleted live replicas](bugs/former-masters-outlive-a-recovery.md)
- [The fourth audit](bugs/fourth-audit.md)
- [A join without disk space advised to stop the intact survivor](bugs/full-disk-refusal-names-intact-survivor.md)
- [A start on a full disk skips the restoration of log records, and nothing repeats it](bugs/full-disk-skips-log-restoration.md)
- [Open: a full follower and a dead server stop scans, drops and repair](bugs/full-follower-blocks-drop-and-repair.md)
- [Three losses in the redesigned recoveries](bugs/gaps-in-the-redesigned-recoveries.md)
- [Overwritten rows filled the disks for good](bugs/garbage-keeps-disk-full.md)
- [A garbled sector in progress destroyed earlier writes](bugs/garbled-sector-loses-write.md)
- [A get outside all ranges kept an outdated schema](bugs/get-outside-ranges-keeps-old-schema.md)
- [Log damage that cost no record, or few, stopped or quarantined a server](bugs/harmless-log-damage-stops-server.md)
- [The check passed, and the next failure stopped tablets](bugs/healthy-verdict-before-an-outage.md)
- [The history test fails on a documented error](bugs/history-test-fails-on-lost-ddl-outcome.md)
- [The reproduction `host_addresses` hung at its last step](bugs/host-addresses-script-hangs.md)
- [A server whose flushes hung kept its leaderships](bugs/hung-flush-keeps-leaderships.md)
- [Without a leader master, an idle client could not use an altered table](bugs/idle-client-fails-in-master-outage.md)
- [Without masters, an idle client lost the keys of a tablet that had split](bugs/idle-client-missed-splits.md)
- [Invalid UTF-8 in an ignored Parquet column gave a traceback](bugs/ignored-parquet-column-not-utf8.md)
- [An import guessed where a file was ambiguous, and exited with 0](bugs/import-guesses-in-ambiguous-files.md)
- [An import hung instead of reporting a read error](bugs/import-hangs-before-read-error.md)
- [A kill during an import from quarantine made the next start rebuild an intact log](bugs/import-logs-before-its-checkpoint.md)
- [A repeated header became a row, and data rows became totals](bugs/import-misreads-headers-and-totals.md)
- [The import of one partition of a Spark stream stored the files of failed batches](bugs/import-of-a-stream-partition.md)
- [An import omitted tombstones, or the definition, without saying so](bugs/import-omits-tombstones.md)
- [`--create` took version numbers for dates](bugs/import-reads-versions-as-dates.md)
- [The import's checks refused ordinary files, or made numbers text](bugs/import-refuses-ordinary-files.md)
- [An import rounded exact decimals of 16 digits](bugs/import-rounds-decimals-of-16-digits.md)
- [An import skipped data rows as titles, and took titles for the header](bugs/import-skips-data-as-titles.md)
- [An import still took data for a header, and headers and totals for data](bugs/import-stores-headers-and-totals-as-data.md)
- [An import stored more kinds of totals, and a second header below years](bugs/import-stores-sparse-totals.md)
- [Incremental backups after lost writes were wrong](bugs/incremental-backup-after-forced-recovery.md)
- [INT96 beside a categorical column was refused](bugs/int96-with-categorical-refused.md)
- [Blocks that failed most reads prevented a forced recovery](bugs/intermittent-blocks-refuse-recovery.md)
- [An interrupted `master recover` could not be repeated](bugs/interrupted-master-recovery.md)
- [DuckDB's Arrow export changed values](bugs/interval-result-overflow.md)
- [An isolated leader master heard from some servers only after 15 s](bugs/isolated-leader-master-hears-late.md)
- [A server that reached only the masters counted as healthy](bugs/isolated-server-reported-healthy.md)
- [A closed Java client kept its thread and file descriptors](bugs/java-closed-clients-abort-jvm.md)
- [`Condition.in` did not follow SQL's logic](bugs/java-negated-in-condition.md)
- [Java and C could not tell that an unknown outcome was final](bugs/java-retry-never-ends.md)
- [Java's retry of a write did not report its ignored rows](bugs/java-retry-omits-ignored-rows.md)
- [The Java client replaced surrogates and truncated times](bugs/java-values-changed-silently.md)
- [A blocking write of a shared Java table outlasted its timeout](bugs/java-write-exceeds-timeout.md)
- [JDBC shifts timestamps in a JVM outside UTC](bugs/jdbc-timestamps-shift-outside-utc.md)
- [JDBC truncates a number that an integer parameter cannot hold](bugs/jdbc-truncates-integer-parameters.md)
- [JDBC dropped the microseconds of a parameter, and the fraction of a limit](bugs/jdbc-truncates-timestamps-and-limits.md)
- [A join wrote long keys into its indexes](bugs/join-keeps-long-index-keys.md)
- [A server that was probed while it joined became a witness only a second later](bugs/joining-server-is-no-witness.md)
- [The JSON key `_id` replaced `id`](bugs/json-key-overwrites-column.md)
- [Numbers in nested JSON were rounded](bugs/json-nested-number-rounded.md)
- [The JSON number 1.125 became 1125](bugs/json-number-read-as-thousands.md)
- [An unreadable Parquet column was not named](bugs/k20-null-fixed-size-array.md)
- [Nested Parquet times were changed](bugs/k5-nested-parquet-times.md)
- [The restore of an old backup wanted a range for every interval since](bugs/keep-expired-restore-fills-gap.md)
- [`file_id` collided with the generated key](bugs/keyless-file-id-column.md)
- [A file without a key got the wrong delimiter](bugs/keyless-wrong-delimiter.md)
- [A lagging intact replica restores no damaged one](bugs/lagging-intact-replica-restores-nothing.md)
- [A catalog above 256 MiB could not be listed or copied](bugs/large-catalog.md)
- [A merge wrote a large default once per row](bugs/large-default-fills-disk.md)
- [One large row exceeded a small memory limit](bugs/large-row-exceeds-memory-limit.md)
- [A stale client's batch was rejected for its size after columns were added](bugs/large-write-after-added-columns.md)
- [`3.750` depended on its block](bugs/last-row-thousands-separator.md)
- [A late refusal did not say that rows were stored](bugs/late-refusal-leaves-partial-import.md)
- [A stalled restore overwrote the published table](bugs/late-restore-shard-overwrites-rows.md)
- [A later recovery of the masters reserved a lower schema number](bugs/later-recovery-reserves-lower-schema-number.md)
- [A leader master that reached no tablet server stopped DDL and repair](bugs/leader-master-cut-from-tablet-servers.md)
- [Pushdown from pyarrow and Polars changed results](bugs/library-pushdown-changed-results.md)
- [Light packet loss delays scans](bugs/light-packet-loss-delays-scans.md)
- [A scan with a limit gave other rows each time](bugs/limit-scan-repetition.md)
- [Loaded servers sync and call their witnesses constantly](bugs/loaded-servers-sync-and-call-witnesses-constantly.md)
- [`nyala local start` accepted the servers of another directory](bugs/local-start-uses-other-cluster.md)
- [Damage near an election cost a tablet all later entries](bugs/log-damage-near-election.md)
- [Two kinds of documented log damage were not repaired](bugs/log-damage-within-limits.md)
- [Long keys exceeded the memory limit](bugs/long-keys-exceed-memory-limit.md)
- [A lossy leader master delays new clients](bugs/lossy-leader-master-delays-new-clients.md)
- [A write that was encoded for a lost alteration changed another column](bugs/lost-alteration-changes-another-column.md)
- [After the loss of a checkpoint record, a start deleted that checkpoint's files](bugs/lost-checkpoint-deletes-its-extents.md)
- [Servers that a recovery had named still acknowledged writes](bugs/lost-servers-acknowledge-writes.md)
- [The lowest allowed dependency versions were never tested](bugs/lowest-dependency-versions.md)
- [Maintenance mode ended a drain](bugs/maintenance-cancels-drain.md)
- [A server in maintenance mode was handed leaderships](bugs/maintenance-server-got-leaderships.md)
- [Many clients kept seconds of writes queued, during an overload and after it](bugs/many-clients-recover-late.md)
- [A leader master was demoted by a report that lasted one evaluation](bugs/master-demoted-for-one-evaluation.md)
- [`master recover` dropped a table whose replica was in an unreadable log](bugs/master-recover-drops-absent-replica.md)
- [A recovery of the masters turned `auto_split` on again](bugs/master-recovery-enabled-auto-split.md)
- [A recovery of the masters did not see what only quarantined replicas had](bugs/master-recovery-ignores-quarantined-ddl.md)
- [A recovery of the masters misread buckets that their servers had deleted](bugs/master-recovery-misreads-deleted-buckets.md)
- [A recovery of the masters silently omits tablets that only quarantines have](bugs/master-recovery-omits-quarantined-tablets.md)
- [A recovery of the masters repeated a drop that a restore had undone](bugs/master-recovery-repeats-undone-drop.md)
- [Without masters, a scan lacked a range whose drop a restore had undone](bugs/masterless-scan-misses-undone-drop.md)
- [Memtables kept an empty disk full](bugs/memtables-keep-empty-disk-full.md)
- [Overwrites of many small tablets leave the disks full](bugs/merges-take-the-space-of-relocation.md)
- [A server that had missed splits gave the children a majority slowly](bugs/missed-splits-delay-majority.md)
- [A leader exited when a log file was missing](bugs/missing-log-file-stops-leader.md)
- [A data directory with files of two moments can keep its server from starting](bugs/mixed-directory-stops-start.md)
- [Files from before and after a log rebuild committed a replaced entry](bugs/mixed-logs-commit-replaced-entry.md)
- [After a move, a server that did not return had no name](bugs/moved-cluster-cannot-name-missing-server.md)
- [After followers had moved, a client sent many gets twice](bugs/moved-followers-double-gets.md)
- [Masters that had moved formed no group](bugs/moved-masters-form-no-group.md)
- [The history of names refused valid snapshots](bugs/name-history-refuses-valid-snapshots.md)
- [Any name in `--lost` let a recovery replace tablets of an unknown server](bugs/named-server-excuses-unknown-tablets.md)
- [A deeply nested value ended the process that called `client.sql()`](bugs/nested-value-crashes-client.md)
- [A new leader served no table while its flushes hung](bugs/new-leader-waits-for-hung-flush.md)
- [A new scan was refused as older than a finished alteration](bugs/new-scan-refused-after-column-swap.md)
- [pyarrow's number parsers wrapped or crashed](bugs/number-overflow-wraps.md)
- [A NumPy time in units of 10 s was stored as another time](bugs/numpy-datetime-multiplier.md)
- [A backup did not end if one key was deleted very often](bugs/often-deleted-key-blocks-backup.md)
- [A dropped range returns from an old quarantine](bugs/old-quarantine-revives-dropped-range.md)
- [An omitted range shared a schema version and a column ID with a later alteration](bugs/omitted-range-shares-schema-version.md)
- [The rows of a range that a recovery of the masters had omitted could not be read](bugs/omitted-rows-cannot-be-read.md)
- [A tablet that a recovery of the masters had omitted served again after a restart](bugs/omitted-tablet-serves-after-restart.md)
- [On three machines, one failed disk kept intact servers from starting](bugs/one-failed-disk-blocks-restart.md)
- [An ordered scan loaded most of a table into the client](bugs/ordered-scan-buffers-whole-table.md)
- [Read errors at a start left a replica with deleted extents](bugs/outdated-checkpoint-after-read-errors.md)
- [What the code assumes about systems and libraries](bugs/outside-assumptions.md)
- [Exports shared a temporary file, and reset the mode](bugs/overlapping-exports-mix-snapshots.md)
- [An overload or a restart demoted healthy servers](bugs/overload-demoted-healthy-servers.md)
- [A client missed the end of an overload, and rejected writes 4 s after it](bugs/overload-ends-unnoticed.md)
- [pandas objects were still coerced to one type](bugs/pandas-index-and-series-coerced.md)
- [A split parent released its rows before a child replica was synced](bugs/parent-released-before-children-are-synced.md)
- [Parquet bytes became Base64 in a `string` column](bugs/parquet-bytes-stored-as-base64.md)
- [`import --create` dropped parts of an exported definition](bugs/parquet-export-loses-definition.md)
- [A small Parquet file needed gigabytes](bugs/parquet-import-memory.md)
- [Invalid UTF-8 in a Parquet string ended an import with a traceback](bugs/parquet-invalid-utf8-traceback.md)
- [Parquet text of the type `string_view` could not be imported into a number column](bugs/parquet-string-view-not-parsed.md)
- [A pause stopped a server that was committing](bugs/pause-stops-committing-server.md)
- [A Polars column of UUIDs was stored as addresses](bugs/polars-object-column.md)
- [A replica never applied again after its copy was postponed](bugs/postponed-copy-pauses-apply.md)
- [No recovery from a power loss after a long network outage](bugs/power-loss-after-network-outage.md)
- [Release 0.2.0 started on an upgraded directory](bugs/previous-release-opens-upgraded-directory.md)
- [A planned promotion blamed a replicator that was catching up](bugs/promotion-blames-a-running-replicator.md)
- [A purge left a dropped column's default in the parent of a split](bugs/purge-kept-default-in-parent.md)
- [Python changed values on their way to a column](bugs/python-values-converted-silently.md)
- [The advice for an unreadable log lost a corrupt sole survivor](bugs/quarantine-loses-corrupt-survivor.md)
- [A server exited after it had quarantined its data on a full disk](bugs/quarantine-on-full-disk-exits.md)
- [A comma in a quoted column name made the import strip the cells' leading spaces](bugs/quoted-name-strips-cell-spaces.md)
- [A replica that missed a longer retention discarded history](bugs/raised-retention-on-lagging-replica.md)
- [The drop of a healthy range waited for another range](bugs/range-drop-needs-other-range.md)
- [A range's drop had a lower timestamp than an earlier write to another table](bugs/range-drop-precedes-write-to-other-table.md)
- [A range's drop had a lower timestamp than an earlier write](bugs/range-drop-precedes-write.md)
- [A transient read error made a recovery advise discarding the most recent survivor](bugs/read-error-condemns-survivor.md)
- [A transient read error on the source defeated the join of a forced recovery](bugs/read-error-on-the-source-defeats-join.md)
- [The read-only SQL created objects and wrote files](bugs/read-only-sql-had-effects.md)
- [A failed stream looked complete, or lost its exception](bugs/reader-ends-after-error.md)
- [A reader's requests moved the cluster's timestamps](bugs/reader-moves-cluster-timestamps.md)
- [A log that had just been rebuilt lost its end silently](bugs/rebuilt-log-loses-its-end.md)
- [A forced recovery deleted the parent that it had rebuilt from quarantine](bugs/rebuilt-parent-is-deleted.md)
- [A recovered table had replication factor 1](bugs/rebuilt-tablet-gives-factor-one.md)
- [A forced recovery lost the record of a range's drop](bugs/rebuilt-tablet-loses-drop-record.md)
- [Damage to the last second of a log quarantined intact tablets](bugs/recent-log-damage-stops-other-tablets.md)
- [A forced recovery deleted an unreadable replica of a server that was not named](bugs/recover-deletes-absent-replica.md)
- [A forced recovery deleted unreadable entries of a server that was not named](bugs/recover-deletes-unreadable-entries.md)
- [A forced recovery ignored a replica whose log had been unreadable](bugs/recover-ignores-absent-replica.md)
- [A recovery of the masters gave a table the name and columns of one that never existed](bugs/recovery-applies-uncommitted-creation.md)
- [After a recovery of the masters, a repeated scan gave other rows](bugs/recovery-forgets-history.md)
- [A forced recovery ignored quarantined replicas at a new address](bugs/recovery-ignores-quarantine-at-new-address.md)
- [`master recover` founded a second group beside a running one](bugs/recovery-ignores-running-majority.md)
- [A second recovery, or a rollback of the catalog, reused IDs](bugs/recovery-reuses-ids.md)
- [After a recovery of the masters, two schemas had the same version](bugs/recovery-reuses-schema-version.md)
- [A recovery of the masters revived a replaced retention](bugs/recovery-revives-rolling-retention.md)
- [A recovery of the masters selected the wrong tablets, and the others kept serving](bugs/recovery-selects-wrong-tablets.md)
- [A missing extent file passed its recheck, which delayed the repair](bugs/recurring-corruption-delays-repair.md)
- [A recycled log file was taken for the log's end](bugs/recycled-log-file-taken-for-the-end.md)
- [Refused creations stopped a standby for good](bugs/refused-creations-evict-standby-counter.md)
- [Row errors filled the retry records, the memory and the checkpoints](bugs/rejected-rows-fill-retry-records.md)
- [A relay answered probes, but could not forward a scan](bugs/relay-needs-a-new-connection.md)
- [A dead master stayed a witness after its removal](bugs/removed-dead-master-stays-witness.md)
- [Removed masters stayed witnesses](bugs/removed-masters-stay-witnesses.md)
- [After 10,000 DDL calls, every rename hid the table's history](bugs/rename-hides-history.md)
- [A rename that also added a range could half take effect](bugs/rename-with-range-half-applied.md)
- [A SQL statement read a table that had been renamed away](bugs/renamed-table-read-after-swap.md)
- [A change stream that was opened during a provisional drop gave no rows](bugs/reopened-stream-waits-for-provisional-drop.md)
- [Repair had no guaranteed share on saturated loops](bugs/repair-starved-on-saturated-loops.md)
- [The spelling of a path changed a file's ID](bugs/repeated-import-duplicates-rows.md)
- [A range that a repeated recovery brought back kept its old schema](bugs/repeated-recovery-keeps-old-schema.md)
- [A replaced replica counted as absent again after a restart](bugs/replaced-replica-stays-absent.md)
- [A start after writes that stored no rows exceeded the memory limit](bugs/replay-exceeds-memory-limit.md)
- [A resent drop deleted the table that had taken the name](bugs/resent-ddl-is-executed-again.md)
- [A test killed masters before they had chosen their witnesses](bugs/restart-before-witnesses-are-chosen.md)
- [A master that restarted without a quorum accepted a revoked certificate](bugs/restarted-master-forgets-revocation.md)
- [A replica that was being restored kept every new write in memory](bugs/restoration-exceeds-memory-limit.md)
- [A restore reported its rows, and they were dropped at once](bugs/restore-drops-expired-ranges.md)
- [A restore could not finish while one of three servers was down](bugs/restore-needs-three-live-servers.md)
- [A restore's progress table had one replica](bugs/restore-progress-has-one-replica.md)
- [No backup could be restored at feature level 1](bugs/restore-refused-before-finalization.md)
- [The documented grant for restores opened everyone's restores](bugs/restore-staging-bypasses-grants.md)
- [A catalog that was rolled back assigned its lost IDs again](bugs/restored-catalog-reuses-ids.md)
- [Two boots of one server counted in two majorities](bugs/restored-copy-gives-stale-gets.md)
- [A restored replica forgot its term and vote](bugs/restored-replica-forgets-its-term.md)
- [A restored table showed its half-loaded past](bugs/restored-table-shows-partial-history.md)
- [A backup of all tables completed one of a single table](bugs/resumed-backup-omits-tables.md)
- [The files of damaged replicas left no space for their copies](bugs/retained-files-block-their-copies.md)
- [A long `history_retention` lost a millisecond](bugs/retention-loses-a-millisecond.md)
- [A retry read the caller's buffers again](bugs/retry-reads-reused-buffer.md)
- [A repeated recovery of the masters dropped a column that had been written since](bugs/returning-range-drops-written-column.md)
- [A backup took tablets from a deleted one with its number](bugs/reused-backup-number-mixes-snapshots.md)
- [A running client used the reused IDs of an undone split](bugs/reused-child-ids-misled-clients.md)
- [An incremental backup took another tablet for its base](bugs/reused-child-ids-mixed-backups.md)
- [After a column's name is reused, an idle client's tokens needed the leader master](bugs/reused-column-name-needs-leader-master.md)
- [Rollbacks that lost writes while a majority of the tablet survived](bugs/rollback-of-machine-loses-writes.md)
- [After a rollback, 0.5.0 reads a cached description without its schema](bugs/rollback-reads-description-without-schema.md)
- [A long-lived client lacked the future ranges in a master outage](bugs/rolling-ranges-in-master-outage.md)
- [Empty ranges hid the ranges that a recovery had omitted](bugs/rolling-ranges-shadow-omitted-ranges.md)
- [Without masters, a scan of a rolling table needed bounds on both sides](bugs/rolling-scan-needs-masters.md)
- [A salvage took three kinds of damaged logs for complete ones](bugs/salvage-overlooks-lost-records.md)
- [A scan of changes never ended if one key was written often](bugs/scan-changes-hot-key-hang.md)
- [A scan missed writes after a copy in place](bugs/scan-misses-write-after-copy.md)
- [A scan could not be read again after a column was added or renamed](bugs/scan-reread-after-alteration.md)
- [The wait for a newer schema ignored the call's timeout](bugs/schema-wait-ignores-timeout.md)
- [The second audit](bugs/second-audit.md)
- [A backup failed, or left a range out, after it had read all of the rows](bugs/second-checksum-fails-read-backup.md)
- [A second recovery of the masters repeated a schema version and a column ID](bugs/second-recovery-repeats-schema-numbers.md)
- [A second forced recovery skipped the verification of its survivor](bugs/second-recovery-skips-verification.md)
- [`nyala serve` accepted a revoked certificate until a poll succeeded](bugs/serve-accepts-revoked-certificate.md)
- [One statement ended `nyala serve` for all users](bugs/serve-crashes-on-one-statement.md)
- [`nyala serve` failed after the system had cleaned its temporary directory](bugs/serve-loses-temporary-directory.md)
- [One machine's wrong clock had a vote for each of its servers](bugs/shared-clock-has-several-votes.md)
- [Short-lived clients cut everybody's retry records to 30 s](bugs/short-lived-clients-fill-retry-records.md)
- [Short stalls demoted servers among noisy ones](bugs/short-stalls-demote-noisy-servers.md)
- [One write with a short timeout throttled all later writes](bugs/short-timeout-throttles-other-writes.md)
- [Two connection failures did not name their cause](bugs/silent-connection-failures.md)
- [The simulator lost no third witness](bugs/simulated-witness-loss.md)
- [What the simulator found](bugs/simulation-findings.md)
- [A slow failed join did not show its refusal](bugs/slow-failed-join-hides-its-refusal.md)
- [A slow link carried the same bytes until the call failed](bugs/slow-link-resends.md)
- [A forced recovery that took over 5 s did not report the tablets that it had rebuilt](bugs/slow-recovery-hides-lost-writes.md)
- [A slow page of a query was restarted until the scan timed out](bugs/slow-scan-page-restarts.md)
- [The start of a slow sync counted as healthy time](bugs/slow-sync-start-counted-as-healthy.md)
- [Uploads over one slow link stalled other clients' large writes](bugs/slow-uploads-block-bulk-writes.md)
- [A reader's small request exceeded the memory limit](bugs/small-request-exceeds-memory-limit.md)
- [A scan of the time before an upgrade gives other rows](bugs/snapshot-before-upgrade-gives-other-rows.md)
- [A later write landed inside a snapshot](bugs/snapshot-timestamp-not-fenced.md)
- [The loss of a sole master and of one of three tablet servers stops writes (open)](bugs/sole-master-and-server-stop-writes.md)
- [A recovery of the source's masters made a standby drop the last copy of a range](bugs/source-master-recovery-drops-standby-range.md)
- [Spark refused `min` and `max` of a view's `VARCHAR` column](bugs/spark-aggregates-varchar.md)
- [Spark's shared client outlived its cluster](bugs/spark-client-keeps-former-cluster.md)
- [Spark wrote null for `DEFAULT`](bugs/spark-default-keyword-writes-null.md)
- [Spark discarded the options `operation` and `timestamp`](bugs/spark-discarded-options.md)
- [Spark filtered a replaced column by the rules of the old type](bugs/spark-filters-replaced-column.md)
- [Spark pushed down sums and dates that were not equivalent](bugs/spark-inexact-pushdown.md)
- [Dates in Spark's legacy calendar were shifted](bugs/spark-legacy-calendar-dates.md)
- [Spark refused an insert into a column named `operation`](bugs/spark-operation-column-refused.md)
- [A Spark append erased the columns that it lacked](bugs/spark-partial-append-nulls.md)
- [Spark pushed down more than the servers accept](bugs/spark-pushdown-exceeds-limits.md)
- [A Python UDF over a Spark scan got the rows of another batch](bugs/spark-python-udf-wrong-rows.md)
- [A retried Spark task that wrote other rows left those of its first attempt](bugs/spark-retry-writes-other-rows.md)
- [Spark queries mixed snapshots, or read old ones](bugs/spark-snapshots.md)
- [A Spark write rounded values to a replaced column's former type](bugs/spark-stale-type-rounds-written-value.md)
- [Spark ignored `timestamp` on a view of SQL text](bugs/spark-text-view-ignores-timestamp.md)
- [A write to a Spark view lost explicit nulls and the option `operation`](bugs/spark-view-writes.md)
- [A split defeats the copy in the space of stale files](bugs/split-blocks-copy-in-place.md)
- [A repair copied a split table's history once for each tablet](bugs/split-history-multiplied-repair.md)
- [The parent of a split stopped leader balancing, and so a purge](bugs/split-parent-blocks-leader-balancing.md)
- [A replaced voter of a split parent blocked a start without masters](bugs/split-parent-blocks-start.md)
- [Delayed writes were never sent after their tablet had split](bugs/split-strands-delayed-writes.md)
- [`alias()` returned the text of the rewritten statement](bugs/sql-alias-function.md)
- [SQL failed on rows whose cells exceed 256 KiB](bugs/sql-fails-on-large-cells.md)
- [One internal error of DuckDB failed all later statements](bugs/sql-internal-error-is-permanent.md)
- [A column named like a keyword function was read as that function](bugs/sql-keyword-named-column.md)
- [Partial results lost the sign of zero](bugs/sql-merges-signed-zeros.md)
- [SQL took a correlated subquery for a constant](bugs/sql-qualify-alias-hides-correlation.md)
- [Four rewrites of SQL assumed more than the syntax tree shows](bugs/sql-rewrite-assumed-equality.md)
- [The SQL rewrite changed results](bugs/sql-rewrite-changed-results.md)
- [A SQL worker loaded another installation of nyala](bugs/sql-worker-loads-another-installation.md)
- [A stale client's write differed from a current client's](bugs/stale-blocking-write.md)
- [A stale client split a tablet at another key](bugs/stale-client-splits-at-other-key.md)
- [A stale client stored the bytes of a UUID as text](bugs/stale-client-stores-uuid-as-text.md)
- [A stale client converted values twice, and mixed up key columns](bugs/stale-column-type-write.md)
- [After a slow period, servers reconnected later after a partition](bugs/stale-round-trip-delays-redial.md)
- [One short stall demotes a server](bugs/stall-demotes-a-server.md)
- [One stall lengthens election timeouts for seconds](bugs/stall-lengthens-election-timeouts.md)
- [Writes to a tablet that could not commit blocked all tables of its server](bugs/stalled-tablet-blocks-other-tables.md)
- [A standby followed a source that was restored from copies of its disks](bugs/standby-diverges-after-source-restore.md)
- [A standby of a table with bounded ranges got no rows without its source's masters](bugs/standby-holds-rows-of-stalled-stream.md)
- [A standby lost its source when the source's masters were replaced](bugs/standby-loses-replaced-source-masters.md)
- [Without the source's masters, a standby got no rows](bugs/standby-stops-without-source-masters.md)
- [A start on a full disk overwrote a synced batch](bugs/start-on-full-disk-overwrites-synced-batch.md)
- [A start without space for its log blamed its witnesses](bugs/start-without-space-blames-witnesses.md)
- [The status page reported moves as lagging replicas](bugs/status-page-reports-moves-as-lagging-replicas.md)
- [The status pages misled during outages and rebalancing](bugs/status-pages-in-outages.md)
- [The status pages misstated five details](bugs/status-pages-misstate-details.md)
- [The test of `large_tablet.py` failed once under ThreadSanitizer](bugs/storage-benchmark-test-fails-under-thread-sanitizer.md)
- [Stray and backslash-escaped quotes changed cells](bugs/stray-quotes-merge-rows.md)
- [A copy by a scan and a stream lost the rows of a replacing range](bugs/stream-drop-deletes-replacing-range.md)
- [Streams and standbys did not notice that a restore had undone rows](bugs/stream-misses-restore.md)
- [A stream missed undone deletes that followed four absent keys](bugs/stream-misses-undone-deletes.md)
- [A change stream of keys with a long common prefix took quadratic time](bugs/stream-of-long-keys-is-quadratic.md)
- [A stream reported lost history after a split, although nothing was lost](bugs/stream-reports-lost-history-after-split.md)
- [A range addition without servers blocked all DDL of its table](bugs/stuck-range-addition-blocks-drop.md)
- [A table of one test file failed another file](bugs/test-files-share-a-cluster.md)
- [Text was rounded to the nearest float](bugs/text-rounded-to-float.md)
- [The third audit](bugs/third-audit.md)
- [`1.000` was read as 1 beside a column with decimal commas](bugs/thousands-beside-decimal-commas.md)
- [A server aborted when a worker thread could not start](bugs/thread-limit-aborts-server.md)
- [ThreadSanitizer reported a race on a shared `absl::Status`](bugs/thread-sanitizer-status-reference-count.md)
- [A creation that timed out created no table, but disabled another table's handles](bugs/timed-out-create-disables-handles.md)
- [A rename that timed out took a name from another table's handles, and gave it to no table](bugs/timed-out-rename-of-rolling-table.md)
- [Timeouts of many writes hung the whole client](bugs/timeouts-hang-the-client.md)
- [Tokens, datasets and empty scans needed the leader master](bugs/tokens-in-master-outage.md)
- [A large get of deleted keys failed with "the encoded row is malformed"](bugs/tombstones-truncate-a-get.md)
- [A subtotal row at the start of a block was stored](bugs/total-row-at-block-start.md)
- [A lack of descriptors ended a server, or counted as a full disk](bugs/transient-errors-stop-server.md)
- [A transient read error during a join lost rows](bugs/transient-read-error-defeats-join.md)
- [Any unavailable tablet made short rolling ranges reject current rows](bugs/unavailable-tablet-delays-rolling-ranges.md)
- [Tablets without a majority stopped a change stream that was behind](bugs/unavailable-tablets-block-lagging-stream.md)
- [A server never forgot a deleted replica](bugs/unbounded-server-state.md)
- [Unbuffered output lost rows after a signal](bugs/unbuffered-output-loses-rows.md)
- [An outdated description refused a valid write](bugs/unconfirmed-description-refuses-write.md)
- [After a recovery of the masters, two alterations got one schema version](bugs/unfinished-alteration-shares-schema-version.md)
- [A standby answered reads during its first copy](bugs/unfinished-standby-answers-reads.md)
- [The only evidence of a range's drop was on a server that the recovery did not know](bugs/unknown-server-has-drop-evidence.md)
- [One unreadable log block hid 128 KiB of records](bugs/unreadable-block-hides-its-folio.md)
- [The advice of a refused recovery lost readable rows](bugs/unreadable-log-advice-loses-rows.md)
- [The upgrade to 0.5.0, and its features through each client](bugs/upgrade-and-client-timings-0-5.md)
- [The first start after 0.2.0 waits for every peer (open)](bugs/upgrade-from-0-2-waits-for-every-peer.md)
- [The verdict missed a lost witness quorum, and tablets without an intact replica](bugs/verdict-lacked-witnesses-and-corruption.md)
- [Two valid tables could not be restored](bugs/verified-backup-cannot-be-restored.md)
- [Deletes in a table with a version column kept the values](bugs/versioned-deletes-keep-values.md)
- [A live voter without its replica blocked a drop](bugs/voter-without-replica-blocks-drop.md)
- [A waiting rename with `stop_rolling` stopped the ranges before it took effect](bugs/waiting-rename-stops-rolling-early.md)
- [A rename that waited for another table stopped its own table's rolling ranges](bugs/waiting-rename-stops-rolling-ranges.md)
- [`--where` misread its operands](bugs/where-operand-misread.md)
- [`expected=table.get(key)` held although an added column had changed](bugs/whole-row-condition-misses-added-column.md)
- [A worker drew from the loop's random generator](bugs/worker-uses-the-loops-random-generator.md)
- [A write after a range's drop got a timestamp below the drop's](bugs/write-after-range-drop.md)
- [A stale client's write to a replaced range stayed unknown](bugs/write-to-replaced-range-is-unknown.md)
- [A writer's block did not wait after sys.exit()](bugs/writer-block-system-exit.md)
- [A writer's block did not wait for the writes of its callbacks](bugs/writer-callback-writes.md)
- [flush() hung in a signal handler, and after a BaseException](bugs/writer-hangs-in-handlers-and-callbacks.md)
- [One wrong clock moved the cluster's timestamps and discarded history](bugs/wrong-clocks.md)
- [One location held three of five witnesses](bugs/zone-outage-stops-writes.md)

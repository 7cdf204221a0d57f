# Damage to the last second of a log quarantined intact tablets

**Found by** a model that tested durability and wrote none of the code.

**Symptom.** Two servers each lose a record of one table, beyond what the parity restores, and the third is down. Both quarantined
everything, so another table, whose records were intact, waited for `nyala cluster recover`.

**Cause.** Only a later [summary](../decisions/log-repair.md#wider-damage-summaries) proved which replicas lost nothing, and none follows the last second.
An idle server's log ends with a summary, so damage to that had the same effect at any time.

| Option | Verdict |
|---|---|
| Attribute the gap to the tablet whose indexes skip | Unsafe. The gap may also have held another tablet's last entry or vote, which leaves no skip. That replica would then vote without an acknowledged write. |
| Mark every replica as damaged instead of quarantining | A damaged replica votes by its former log end, which is what is unknown. It would have to abstain, as it does in quarantine. |
| Take the log ends from the witnesses | They store an offset of the server's log, and no tablet's position. |
| A whole summary with each batch | It is lost with the last batch unless it has a page of its own, which each small sync would pay for. |
| Describe each batch in the next one | Damage that the parity cannot restore exceeds 4 KiB, and so usually covers two small batches. |
| Only the replicas' log ends, after the sync marker | Unsafe. Nearly every batch also has positions that the server has witnessed for its peers. |
| A cumulative *tail summary* after the sync marker | Built. The markers and parities leave 2,976 bytes of their last page unused. |

The tail summary has the latest state of each replica and of each witnessed position that changed since its start offset. Of rarer records
it has only the offsets, and counts only if all of those are intact. It is derived from the appended records, not from the Raft groups, since a sync
can start in the middle of a task. Earlier releases ignore its bytes, so it needs no feature level.

**Cost**, at `-O1`: 17 ns per entry and 0.6 µs per sync with 8 active tablets; 33 ns and 2.7 µs with 110. It adds no page.

**What still quarantines.** Damage that includes the tail summary or a recent checkpoint, deletion or change of the server's state; a crash before the
unsynced summary reached the disk; and a server with over 128 active tablets and peers, whose summary covers only its last few batches. A
quarantine loses no data, and a larger summary would cost each sync a page.

**Tests.** `LogRebuildTest.DamageAfterTheLastSummaryCostsOnlyItsReplica`, and `TailSummaryTest`, which compares 300 salvages with those of the intact
logs: 282 needed no quarantine. In 120 simulator seeds with only lost log records, salvages used a tail summary 443 times, and no seed failed.
The simulator's `DestroyLastSummary`, which must cause a quarantine, now destroys the tail summary too: six of its seeds rebuilt the log instead.

## More than 128 active tablets

A model that listed the known bugs noted that every loaded server exceeds that limit. A summary that outgrew it was discarded.

| Option | Verdict |
|---|---|
| A larger summary after the marker | Rejected on paper. The next sync writes the pages beyond its batch too: 16 KiB for 2,000 tablets, beside a batch of perhaps 4 KiB. |
| The full summaries as log records | Rejected on paper. Each lies directly after the records that it covers, so one damaged range takes both. Copies at a distance tolerate only ranges below that distance. |
| The full summaries in files that are never synced | Built. The tail summary was never synced either. |

A salvage applies each archived summary when its replay reaches that batch's end, as if the log ended there. Merging them first was the
first plan, but an earlier summary would have revived a replica that a later record deletes, or overridden the position of a copy.

**Test.** `TailSummaryTest.ArchiveCoversAnyNumberOfActiveTablets` destroys up to all of the records of 400 active tablets, and compares each salvage with that
of the intact log. `DamagedArchiveHidesNoLoss` damages the archive too.

**Cost.** One more unsynced write after a sync that fills the summary, of about 7 bytes for each tablet, and up to 8 MiB of disk space. With 2,000 active
tablets, that write took 1.5 µs of CPU time for a batch of 200 entries, and 8 to 9 µs for one of 2,000. The summary took 36 to 40 ns and 78 to 85 ns per entry on the loop (three
runs of a small program at `-O2`). On real servers with 900 tablets, 128 KiB of zeros near the log's end quarantined 0.5.0, and now cost only a rebuild.

**What still quarantines** is the rest of the list above, and a full disk, which archives nothing.

## Large schemas

A model that tested limits found that 1 MiB of schemas postponed the summary by four minutes (`limits/large_schemas_delay_log_summary`), since each
repeated all schemas and writers' watermarks within 4 KiB/s. Their loss affects no vote: a replica without its schema is copied, and the loss of
watermarks is detected. So a *brief* summary omits them, on its own schedule with the same limits. Summaries can thus take twice as much of the log.
`LogRebuildTest.LargeSharedStateDoesNotPostponeTheSummary` covers it, and the script passes.

# A recovery of the masters misread buckets that their servers had deleted

**Found by.** An independent model tester, twice.

A listed tablet that its known servers have deleted was either dropped, or has moved to servers that do not answer. Beside any unsealed replica, the recovery assumed the second, and asked nothing.

| Symptom | Fix |
|---|---|
| A server missed the drop of a range, and two others were lost with the masters. The range returned, and `nyala cluster recover` then revived 40 dropped rows. | A kept tablet's record of the drop now counts like a seal. Without one, the range is dropped if no bucket has a majority, most are deleted, and fewer servers are lost than one tablet has. |
| Six tablets had moved to servers that nobody knew. They were replaced by empty ones, with exit status 0, and those servers were not banned. | As for tablets that were created after the copy, `--lost` must name the table. |

**Why most buckets.** Log damage can also remove a replica, and with two lost servers that looks like a deletion. If the rule errs, the replicas stay on their disks as omitted.

**What remains.** The drop of a table's oldest range leaves no record. With three lost servers, the evidence then fits both readings, so the command refuses, and its message names both.

**Tests.** `MissedDropTest`, and `MasterRecoveryTest.BucketThatMovedAfterTheCopyNeedsTheNameOfItsTable`.

## The mirror image

The same tester then found the opposite error. One server was down while another was drained, and later two more were lost with the masters. The survivor's configuration still named the drained server, which
answered without a replica. So its tablets counted as deleted, and were replaced by empty ones: 3,679 of 4,000 rows, which the survivor had.

A tablet that seems deleted now keeps a member's replica if its range lives. Lost servers take the places of the missing members in the catalog, so that `nyala cluster recover` finds no majority and rebuilds it.
If no other bucket decides, the range lives when one missed move explains every deleted bucket. That can revive a dropped range, which is the lesser harm.

**Failed first.** With the survivor's own configuration index, its server refused the rebuild: its own list still had a majority. The catalog's is now one higher.

**Test.** `MissedMoveTest`.

A second independent tester found two errors in that fix.

| Symptom | Cause | Fix |
|---|---|---|
| A dropped table returned after the loss of only one server | A disk that had been replaced long before the copy counted as a possible target of the move | Only servers that the copy has in service count. The command also has a finding for such tablets. |
| The stale survivor was the source, although a quarantine had all rows | An arbitrary lost server took the missing member's place, so the real one was not inspected | A newer quarantined configuration is adopted beside a survivor too |

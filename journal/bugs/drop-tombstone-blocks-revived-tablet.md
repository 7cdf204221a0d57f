# The tombstone of a drop blocks the import and the repair of a revived tablet

**Open.** An outage, without lost data.

**Found by** an independent model tester, in random histories of faults and then with two scripts.

**How it showed.** Both cases follow a `nyala master recover` that has revived a dropped tablet.

| The tablet returned from | Symptom |
|---|---|
| [An old quarantine](old-quarantine-revives-dropped-range.md) | Each `nyala cluster recover` answered "the tablet changed during the import; repeat the command". Full scans timed out, and so did a second drop of the range, since the recovery's alteration waits for that tablet. |
| [A server that had missed the drop](master-recovery-misreads-deleted-buckets.md) | It served, but kept one voter and a pending membership change, beside idle servers. No log line named the cause. |

A restart of the server that had deleted the tablet ended both.

**Cause.** `DeleteDroppedReplica` leaves a `ReplicaTombstones` entry for every `added_index`, in memory and for 24 h, because the ID of a dropped tablet is not expected
to return. `AddImportedReplica` refuses such a tablet, and `CopyReceiver::IsNeeded` discards the order for its learner, which the masters do not replace.

| Possible fix | Risk |
|---|---|
| Let the tombstone of a drop lapse when the master epoch rises | Considered and not done. The tombstone also keeps a damaged replica from voting, and the dropped rows would return more readily. |
| Let a forced import override the tombstone | The dropped rows return more readily too, and the repair stays blocked. |
| Report the tombstones in `DescribeTablets`, as evidence of the drop | The tablet would not return while a tombstone exists, which removes both symptoms. It changes a message and the selection of ranges, where an error omits live rows. |

**Tests.** The expected failures are `OldQuarantineTest.KnownIssueTombstoneOfTheDropBlocksTheImportUntilARestart` and
`RevivedTabletTest.KnownIssueTombstoneOfTheDropBlocksTheRepairUntilARestart`. As its control, each then restarts that server and passes.

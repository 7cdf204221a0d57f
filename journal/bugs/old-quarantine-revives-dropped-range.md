# A dropped range returns from an old quarantine

**Open.** A wrong answer.

**Found by** an independent model tester, in a random history of faults and then with a script.

**How it showed.** After the copy of the catalog, a server quarantined its data and was repaired, and the table's first range was dropped. The masters and the
two other servers were lost before the server had removed that quarantine, which takes one repair delay after the repair. `nyala master recover` kept the range, and no finding
mentioned a drop. `nyala cluster recover` imports the dropped rows, once a [tombstone](drop-tombstone-blocks-revived-tablet.md) no longer prevents it.

**Cause.** The survivor took part in the drop, but under its new ID. The copy names only its former ID, which counts as lost, so its missing replica is no evidence.
`ClassifyTablet` gives `kQuarantined`, and the drop of a table's oldest range [leaves no record](master-recovery-misreads-deleted-buckets.md). A range that was
not dropped, and was not yet repaired onto that server, has the same evidence.

| Possible fix | Risk |
|---|---|
| Omit a range that only quarantines have | It omits acknowledged rows when the range was not dropped. That is the worse error. |
| Report the tombstones of drops in `DescribeTablets`, and count them like seals | It changes a message, and a restart of the survivor erases the evidence. |
| Record every drop durably, in a remaining tablet or in the server's log | One ID per tablet cannot describe all drops, so it needs a new format and a feature level. The drop of a table leaves no tablet. |

**Mitigation.** A finding counts each table's ranges that only quarantines have, and says to repeat such a drop (`FindingWarnsOfTheRangeThatOnlyTheQuarantineHas`).
The rows still return, and the finding also appears for ranges that were not dropped.

**Test.** `OldQuarantineTest.KnownIssueDroppedRangeReturnsWithItsRows` is the expected failure. It also shows that a second drop removes the rows.
The control is `RangeStaysDroppedIfTheCopyFollowsTheRepair`.

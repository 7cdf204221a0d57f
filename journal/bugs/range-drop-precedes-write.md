# A range's drop had a lower timestamp than an earlier write

Found by a model that tested histories and wrote none of the code, with `range_drop_precedes_write_timestamp`.

**Symptom.** With 20 ms of skew, a batch wrote to two ranges, one of them was dropped, and the scan at the batch's
timestamp silently lacked its row.

**Cause.** The drop's timestamp followed only the seals of the dropped tablets.

**Fix.** After the seals, the master observes the clock of every live tablet server. That also covers a write to
another table. A server that is not live has been silent for 2 s, and a clock leads its peers' by at most 0.5 s.

**Rejected.** Fencing every kept tablet needs a majority of each. One unavailable tablet would then block an expiry,
and with it the new ranges of a rolling table.

**Tests.** `RangeDropTest.*`. **Cost.** One call to each tablet server per drop, and a wait of up to 2 s after a server
has failed.

**Review.** A model that tested this fix and wrote none of the code showed, with `range_drop_skips_cut_server`, that
the 2 s of silence prove nothing: a server that is cut off only from the masters keeps accepting writes to tablets of
one replica. If any server is not live, the drop now waits until 1 s after the seal, the largest difference of two
servers' clocks. `RangeDropTest.DropFollowsAnEarlierWriteToAServerThatIsCutOffFromTheMasters` shows it.

**Future timestamps.** A scan at a future timestamp can put such a server 10 s ahead. Waiting out 10 s would stall short rolling ranges.
Instead the master advances its clock by those 10 s, as such a scan would, but only if the unobserved servers are a majority of some tablet.
`RangeDropTest.DropFollowsAnEarlierWriteToAnIsolatedServerThatScannedAFutureTimestamp` shows it. The cost is that timestamps are then ahead of
the wall clocks for 10 s.

## Cut-off servers with a wrong estimate

Those margins assume that the cut-off servers know the time. If all replicas of a tablet have a clock that is a minute ahead, no
margin suffices, and the scan at their write's timestamp again lacked the dropped rows.

| Option | Result |
|---|---|
| Fence the kept tablets | Brings back [the drop that waits for another range](range-drop-needs-other-range.md). |
| A lease on timestamps from the masters | Stops writes, or the correction of a clock, while the masters are down. |
| Drop at once, and fix the timestamp later | Chosen |

If a kept tablet of the table is unobserved, the record of the drop is *provisional*. A scan with a given timestamp that overlaps
such a range fails, whatever the timestamp. Scans without one began after the drop, and tokens were checked when they were made, so
both go on. Once `DropConfirmer` has observed every tablet of the table, a catalog command gives the record its own timestamp.

**Cost.** Snapshots from the time between the two commands cannot be repeated over the dropped range. It needs feature level 4.

**Other tables** at first kept only the margins; see [the later fix](range-drop-precedes-write-to-other-table.md).

**Test.** `ReplicatedRangeDropTest.DropFollowsAnEarlierWriteToIsolatedServersWithAWrongEstimate`.

**Recovery of the masters.** A model that reviewed this change found that a recovery appended confirmed records for the gaps between
the ranges. `DropConfirmer` reads only the last record, so an earlier provisional one stayed so, and the scans failed forever. Those
records are now provisional too. `CatalogReconciliationTest.ProvisionalDropStaysConfirmableAfterGapsAreRecorded` covers it.

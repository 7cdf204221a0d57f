# A running client's scans lacked a range whose drop a restore had undone

**Found** by an independent model tester, who read the fix for [reused IDs](restored-catalog-reuses-ids.md).

**Cause.** The cache ignored every version below its own, since followers and tablet servers may give old ones. After an undone replacement of a range it also ignored all lookups, and its calls timed out.

**Fix.** The leader master's answer is linearizable. If it is below a version that the client knew before it sent the request, the catalog was rolled back. The cache then takes that version, and forgets its tablets.
A lookup or an `open_table` with a lower version sends such a request. An open change stream fails.

**Tests.** `UndoneSplitTest.ScanHasTheRangeOfAnUndoneDrop`, `ClientReturnsToARangeWhoseReplacementWasUndone` and `ReopenedTableLacksAnUndoneColumn`.

**Cost.** A running client now also follows a sole master that was rolled back alone, as a new client does, until the tablet servers' reports stop that master.

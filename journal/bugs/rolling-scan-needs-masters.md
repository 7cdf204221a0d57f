# Without masters, a scan of a rolling table needed bounds on both sides

**Found** by an independent model tester, with `rolling_table_unreadable_without_masters`.

**Cause.** A scan that may match keys outside the cached ranges must know that no range was added there, and only the masters knew.

**No fix is free.** A client that is cut off from the masters reaches only the tablets that it knows. So one of those must learn of an addition before it is visible, and the addition depends on that tablet.

| Rejected without a trial | Why |
|---|---|
| Trust the cached ranges up to their last bound | Other clients may write rows of the future. |
| A promise of the masters to add nothing for a while | It rests on clocks, and delays a user's addition. |
| A record in one fixed tablet | Its failure would stop the rolling ranges. |
| A record in any tablet of the table | The client would need all of them, which may be 100,000. |

**Fix.** From feature level 5, any one tablet of the last ranges logs the table's version before a later one with new ranges is published. If no master answers, the scan fences all of those tablets, and goes on unless one
has logged the cached version or a later one, is dropped, or was rebuilt by a forced recovery since. The publication follows that tablet's clock, so the scan is repeatable.

**The first version took four ranges.** A model tester added two empty servers, which got all new ranges, and stopped both. The table then got no range, although three servers were healthy.
The set now has as many ranges as have 256 buckets, and at least four (`OlderRangesRecordAnAdditionIfTheLastOnesAreUnavailable`).

The record first named the table's current version, which after a restore of all disks can be below a running client's. It now names the last one before the new version.

**Tests.** `RollingOutageTest.UnboundedScansNeedNoMaster`, `UnknownRangeTest` and `RollingFaultTest`, which passed 120 seeds and keeps six.

**Cost.** One more commit for each addition. If no tablet of those ranges has a majority, the table gets no range, and none expires, until one has. Without masters, each such scan first waits for them, as a scan for tokens does.

**Remains.** A client that has reached no master since a restore of all disks did not learn of an undone drop, which [was fixed later](masterless-scan-misses-undone-drop.md). Tables that never had rolling ranges keep their additions independent of their tablets, and so still need a master for such scans. So does a client that has missed the last addition or expiry, which it learns within a minute.

# Without masters, an idle client lost the keys of a tablet that had split

**Found by** an independent model tester.

**Symptom.** Eleven minutes after a split, all masters were killed. A client that had not used the tablet since got `Unavailable`,
although all tablet servers ran.

**Cause.** Only the parent and the masters name the children, and the parent is deleted after 10 minutes.

**Fix.** For each table with a handle, a client asks any master for the number of child tablets every 1.5 to 4.5 minutes. If that or the
version of a split table has changed, it looks up its cached partitions again.

**Cost.** That request, and one pass over the cached locations for each interval with a split.

**Rejected.** An answer from the parent's former servers. The balancer moves the children away, and the answer follows no duplicate check.

**Test.** `SplitTest.IdleClientNeedsNoMasterAfterTheParentsWereDeleted`.

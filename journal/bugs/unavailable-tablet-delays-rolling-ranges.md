# Any unavailable tablet made short rolling ranges reject current rows

**Found** by a model that tested the core and wrote none of the code, with `unavailable_tablet_delays_rolling_ranges`.

**Cause.** While silent servers may be a tablet's majority, each drop of a range waits 1 s for their clocks. The table's next
range waited behind the drop, which was suspended only if its own tablets were unavailable.

**Fix.** A due addition suspends a drop whenever a server is silent. The suspended stage keeps its task. Otherwise its wait
would start again each second, and no range of 1 s would ever expire.

**Rejected.** Without the wait, a scan at an earlier write's timestamp can omit the dropped rows.

**Test.** `RollingRangesTest.UnavailableTabletOfAnotherTableDelaysNoShortRange` fails without it, and also checks the expiry.
The script passes, and this test replaces it. **Cost.** Such a drop can take one addition longer.

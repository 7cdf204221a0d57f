# A long-lived client lacked the future ranges in a master outage

Found by models that tested the catalog and the clients and wrote none of the code, with `rolling_writer_fails_in_master_outage` and
`rolling_ranges_master_outage`.

**Cause.** A client looked up tablets only when it opened a table or met an unknown key, so its margin fell from `ahead_count` intervals to zero.

**Fix.** While a table with rolling ranges has a handle, `CachedTable` refreshes its description four times per interval, at least about once
a minute, and looks up the future ranges that it lacks.

**Test.** `RollingRangesTest.LongLivedClientOutlastsAMasterOutage`. **Cost.** Those requests to the leader master, also from an idle client.

# After a slow period, servers reconnected later after a partition

**Found by** a model that reviewed [the fix for distant servers](distant-servers-elect-no-leader.md) and wrote none of the code.
Sessions formed at a round trip of 1.2 s, the network was normal for 12 s, and a partition followed. With the SYN backoff of Linux
before 6.5, the first write ended 3.1 s after the partition, against 0.6 to 0.9 s before that fix.

**Cause.** Only a session's first round trip lowered the measurement, and it was slow too. Redials stayed 4.8 s longer apart.

**Fix.** Each new minimum of a session lowers it. The same case takes 0.7 to 0.9 s. **Cost.** One comparison per frame.

**Test.** `LivenessTest.PastPeriodOfLongRoundTripsDoesNotDelayRedials`: 10 dials in 30 s without the fix, at least 30 with it.
Its first version passed without the fix, because it counted all accepted connections, and most of those were not peer dials.

# A reader's requests moved the cluster's timestamps

Found by a model that tested access control and wrote none of the code, with `reader_moves_cluster_timestamps`.

**Symptom.** Requests whose `observed_timestamp` rose by 9 s each put every later write a year ahead.

**Cause.** For a timestamp that the caller claimed to come from a server, the 10 s counted from the logical clock,
which the previous request had just raised.

**Fix.** `ObserveClientTimestamp` always counts from wall clocks. That alone would refuse honest clients in two states,
and a client that keeps writing elsewhere would be refused for ever, since each retry carries a newer timestamp:
- Two groups of servers without a common tablet differ by over 10 s. So the reference is the second highest clock of
  the tablet servers, which the master returns. No group's median is above it.
- Timestamps are ahead of all clocks, after all of them were set back. Each entry then adds 1 ns. So a server also
  accepts steps of 1 ms per second in total, which the wall clock outruns.

**Rejected design.** Counting from the highest timestamp that another server has sent: a reader raises two servers
in turn.

**Tests.** `ReaderLimitsTest.SeriesOfRequestsCannotMoveTheClock`. `ClockSkewTest.ServersWithSlowClocksAcceptTheOthersTimestampsAtOnce`
and `ClockSkewTest.TimestampsAheadOfAllClocksDelayNoWrite` cover the two states.

**Cost.** None measurable. A reader can still keep the timestamps 10 s ahead, as a scan of the near future may.

# A clock that was wrong for 5 s dropped every rolling range

Found by a review of the documents, and shown on real servers by an independent model tester (`clock_jump_drops_rolling_ranges`).

**Symptom.** The clock of a cluster's only machine, or of two of three, was 60 days fast for 5 s. A table with a retention of 30 days
lost all 20 of its rows. History expired in the same way.

**Cause.** `ComputeClusterTime` and `HybridClock::GetPhysicalTime` used only the present wall clocks.

**Fix.** `ExpiryClock` for ranges, and `ClockGaps` for history; see [the decision](../decisions/expiry-clocks.md).

**Review.** The first reading was at first stored at any feature level, and never updated below level 5. An independent model tester showed that a
restart of the masters just after the finalization set the clock back to it. It is now stored only from level 5. The same
tester showed that frequent restarts stopped the expiry of history, since a merge of two gaps discarded the time between them. It now keeps that time.

**Tests.** `ClockJumpTest.*`, `ClockGapsTest.*`, `TabletClockTest.JumpOfAllClocksDiscardsNoHistoryAlsoAcrossRestarts`.

**Cost.** Downtime delays the expiry. After over an hour without a leader master, ranges stay late until an operator sets the retention
again. A restarted or new tablet server keeps history for up to twice the retention. The catalog has one more command, from feature
level 5, and a tablet server's log one more record, which release 0.5.0 ignores.

# A leader master was demoted by a report that lasted one evaluation

Found by `GrayFailureTest.LoadThatFollowsTheLeaderMasterStopsMovingIt`, with one further election in seeds 2 and 11 of 24.
[Earlier runs](../decisions/gray-failure-runs.md) had the same symptom with other seeds.

**Cause.** A master reports no slowness once both of its peers were slow within 60 s. But an evaluation noted the slow peers before it
updated the outlier detectors, and built its report afterwards. So the second slow peer was reported once, and withdrawn by the next
evaluation, 1 to 4 ms later in the traces. With the third master's report, that was a verdict, and the leadership moved.
Outliers of the detector for saturated loops were never noted.

**Fix.** Slow peers are noted after the update, by the same condition that reports them.

**Test.** That case passes with seeds 1 to 48. **Cost.** None.

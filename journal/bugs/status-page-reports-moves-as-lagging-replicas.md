# The status page reported moves as lagging replicas

**Found by** `test_rebalancing_shows_all_remaining_moves_and_no_outage`, in 1 of 5 runs under ThreadSanitizer.

**Symptom.** The page was `degraded` for a moment while a server was being added. That test did not keep the findings. A simulation
of the same steps with slow disks gave "1 tablet is waiting for a replica that is behind or corrupt".

**Cause.** A server reported the lower of its last two counts of tablets with a voter that is behind. Each step of a move leaves the
voters behind for one sync, so with many moves both samples found some, but in different tablets.

**Fix.** A tablet counts only if it is behind in both samples, in the same term and configuration. The cost is one set entry for each
such tablet.

**Tests.** `RebalancingVerdictTest`. The test with real processes now prints the findings.

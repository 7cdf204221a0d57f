# One machine's wrong clock had a vote for each of its servers

Found by a model that tested the core and wrote none of the code, with `shared_clock_moves_timestamps` and
`shared_clock_drops_rolling_ranges`.

**Symptom.** With two tablet servers per machine and one machine down, one fast clock moved all timestamps 2 days ahead for
good. With three of five servers and the leader master on that machine, it dropped a rolling range with current rows.

**Cause.** The medians of `ClockEstimator` and `ComputeClusterTime` counted processes, although the manual recommends one
tablet server per disk.

**Fix.** `SelectValuePerMachine` reduces the clocks to one per host of the advertised addresses before any count or median.
Loopback addresses stay separate, as in placement. A server whose peers all have its own host keeps their votes, since it
would otherwise have no estimate while the masters are down.

**Limit.** Containers that share a clock but advertise different hosts still count separately.

**Tests.** `ClockEstimatorTest.ServersOfOneMachineShareOneVote` and `ClusterTimeTest.ServersOfOneMachineShareOneVote`. The
votes among peers were checked only with the first script, since a simulated host runs one server.

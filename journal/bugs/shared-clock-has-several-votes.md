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

**Tests.** `ClockEstimatorTest.ServersOfOneMachineShareOneVote` and `ClusterTimeTest.ServersOfOneMachineShareOneVote`. The
votes among peers were checked only with the first script, since a simulated host runs one server.

## Containers

Containers share a clock, but advertise different hosts, so each still had a vote. Hellos and heartbeats now carry the kernel's
boot ID, and servers with the same one share a vote.

| Option for a cluster under one kernel | Result |
|---|---|
| One vote for all | It has no second clock. While any peer is down, and so of unknown kernel, a restarted server has no estimate. |
| Hosts count while all present samples have one ID | The containers of a machine that boots cut off confirm each other. |
| Hosts count until the server has once met another kernel | Chosen. The flag is logged with the witnesses, since boot IDs change. |

`SharedKernelTest.FastClockMovesNoTimestampAndDropsNoRollingRange` runs a step of the clock and such a boot. It also covers the
votes among peers. A server that has never met another kernel cannot tell its cluster from one on a single machine.

# One wrong clock moved the cluster's timestamps and discarded history

Found by models that tested histories, consensus and durability and wrote none of the code, with
`boot_with_wrong_clock_moves_timestamps`, `boot_with_wrong_clock_discards_history`, `wrong_clock_at_boot_stops_expiry`,
`wrong_clock_at_boot_discards_history`, `master_clock_moves_timestamps`, `copy_spreads_history_floor` and
`slow_clock_stops_rolling_ranges`.

**Symptom.** A server booted with its clock days ahead, or a sole master's clock jumped. From then on all timestamps
were days ahead, history never expired, and scans at the present time lacked rows. The booting server also raised
its history floor, so snapshots that were seconds old expired there, and copies spread that floor. A slow clock on
the leader master's machine stopped the rolling ranges.

**Cause.** The wall clock was bounded by the peers' median only once two Raft peers were reachable, and was trusted
until then. A sole master, two masters of three and a server without peers never had the bound. The rolling ranges
counted the master beside the tablet server on its machine, so one machine had two votes of four.

**Fix.** `ClockEstimator` gives no estimate until another clock has been compared. Without one the physical time is
0: timestamps rise by 1 ns, and no floor rises. A tablet server takes the median of itself and its live peers, from
their first frame on. A master takes that of the tablet servers' heartbeats, and returns it for servers with fewer
than two peers. Of two clocks, the master's estimate or the previous one decides, and otherwise the lower. Timestamps
stay within 500 ms of the estimate in both directions; only the history floor still waits for a slow local clock.
The rolling ranges count the master only among fewer than three tablet servers.

**Rejected designs.**
- One median over masters and tablet servers: the two processes of the wrong machine confirm each other when it
  boots first or is cut off. For the same reason a master keeps its estimate while it hears only a minority.
- Counting a majority from the catalog alone: 5 of 600 simulated runs failed, because a master that had no catalog
  yet took the tablet server on its machine for the whole cluster. One sample now needs a second master, or a sole one.
- Trusting a sole voter's clock, as a review proposed: that is the case of the sole master.
- Choosing a copy's source by its floor: no floor is wrong any more, and discarded versions do not come back.

**Tests.** `WrongClockTest.*`, `ClockEstimatorTest.*` and `TabletClockTest.BootWithAFastClockDiscardsNoHistory`. The simulator had skew and
jumps already, but no check that they could fail. It now has `boot_with_wrong_clock`, and fails a seed in which an
entry is 2 hours in the future.

**Cost.** One optional field in the heartbeat's response, and a read of the monotonic clock per timestamp as before.

**Review.** A model that tested this fix and wrote none of the code found three more cases. The fix had caused the
first two.
- `slow_master_clock_stops_timestamps`: a sole master's clock stepped back, and it took the lower of its own and its
  sole tablet server's. The previous estimate now decides there too.
- `slow_clock_at_boot_stops_timestamps`: with one of three machines down, a master restarted with a slow clock, took
  the lower of two samples, and made the server that had run throughout drop its right estimate. One wrong clock can
  only make an estimate too low, so a tablet server now breaks a tie with the higher of its own and the master's.
  That does not help the restarted machine, which has no estimate. It uses the latest timestamp: if that is more than
  12 s above the lower clock, and nearer to the higher one, the higher one wins. Sending the present time as each
  heartbeat's timestamp would sharpen that evidence, but a brief clock jump on an idle cluster of one machine would
  then move the timestamps.
- `sole_master_clock_moves_timestamps`: before the first table, a sole master trusted the tablet server on its
  machine, if both started before the others. It now trusts a single sample only once the catalog has tablets. The
  heartbeat that reports the first leader brings the estimate, before the creation ends.

`ClockEstimatorTest.*` has a test for each, and `WrongClockTest.SlowClockAtBootStopsNoTimestampWhileAnotherMachineIsDown`
runs the second on a cluster.

**What remains.** Nothing outvotes the clock of a cluster on one machine, or most of a server's peers. Timestamps
that are already ahead stay there, since lowering them would reorder writes. A tablet server without a peer trusts
its own clock while its masters run release 0.3.0.
With only two clocks, a machine that boots with a slow one uses it until a recent timestamp reaches it, and for good if
it is less than 12 s slow: a fast clock of its peer would look the same.
A master that hears only one or two of many registered tablet servers keeps its last estimate, also if all clocks step.

## A restarted sole master trusted one clock

Found by the simulator's seed 7800903, and shown on real servers by `sole_master_trusts_one_clock`. The master heard only the
tablet server on its own machine, of three, and adopted their clock. A scan of the present then had 100 of 200 rows.

**Cause.** The exception for a cluster of one master and one tablet server asked only whether tablets exist.

**Fix.** It also needs a catalog whose tablet servers are on one machine. Lost and drained servers no longer count there, or a
cluster that has shrunk to one machine would never get an estimate again.
**Test.** `ClockEstimatorTest.RestartedSoleMasterDoesNotTrustOneOfSeveralMachines`.

## A server without peers and masters stamped writes in the past

A server with only tablets of one replica that booted while no master ran had no estimate. Its writes got timestamps just above
its last one, which may be older than the retention.

| Option | Result |
|---|---|
| Trust its own clock | The original bug |
| Refuse writes without an estimate | Correct, but such tablets would no longer serve without masters |
| Ask the witnesses | A boot needs their answers anyway, and they are on other machines |

The last two are built. A restarted tablet server without a live peer or a master's estimate asks its witnesses for their wall
time. A master counts only under another kernel. A new server does not ask, since it may know only its own machine. The refusal
covers what is left, such as a start with `--lost-witnesses`.
**Test.** `WrongClockTest.ServerWithoutPeersAndMastersFollowsItsWitnesses`.

# Checks that were weakened after they failed

A model that audited the tests listed these. Another one ran each original check again, without a change to the product.
A check is a normal test again only if it passed with every seed that was tried. Otherwise the weaker test stays, and the
original is a `KnownIssue` test beside it. Most of those use `RunTimingDependentCheck`, which reports a failure as a skip,
because any change of the product shifts the simulator's timing. They cannot fail, and do not announce a fix.

## Restored

| Check | Evidence |
|---|---|
| `CreationSurvivesTheLossOfTwoServersAndLeavesNoGarbage` runs with the leader balancer (2dd0d45) | 61 seeds pass. Its reads still do not retry, so one can meet a transfer again. |
| 55 ms instead of 65 in `ProbeByOneFollowerReplacesAnIdleSilentLeader` and `RepeatedPausesRaiseOnlyTheTimeoutOfThatServer` (04d72d9) | 61 seeds pass each |
| The durability checker refuses a master's commit of an entry of the previous term | 600 simulator seeds pass. It was not run against a master that does so. |
| The simulator loses a third witness (693f454, 28e2c87), in half of its seeds | See [simulated-witness-loss.md](../bugs/simulated-witness-loss.md) |
| `StabilityTest` bounds the witness calls of the first 2 s | bcbdbdb had restored that. No other bound of that file was ever raised. |

## Expected failures

| Original check | Result | `KnownIssue` test in |
|---|---|---|
| 300 ms with a cut-off server and a delayed one | All of 12 seeds fail | `GrayFailureTest` |
| At most three elections while load follows the leader master, the first 2 s included | 4 of 60 seeds fail | `GrayFailureTest` |
| The gray failures with more than two seeds | Of the 310 cases of seeds 3 to 12, four fail: the cut-off leader with a degraded follower (6 and 8; 313 and 355 ms), 5% packet loss (12; 354 ms), and the cut-off and delayed servers even at 1 s (4; 1.4 s) | `GrayFailureOtherSeedTest`, with seeds 8 and 12 |
| 55 ms to replace a silent leader with traffic (04d72d9) | 4 of 61 sets of 20 seeds fail; the test's own set passes | `LivenessTest` |
| Repeated copies gain on a state that grows with the writes, in 60 s (3f630ea) | All of 11 seeds fail | `CopyTest` |
| `PackedScaleTest` with the default heartbeats | All of 3 seeds fail. The history has no such version of that test, so this one is a reconstruction. | `ScaleTest` |
| A majority commits after the loss of three witnesses (693f454, 28e2c87) | All of 61 seeds fail, by design. This test is strict. | `RollbackTest` |

## Not restored

- **The simulator's other narrowed assumptions** (5cf9e07, 221aeb1, ea8670f, eecc570, 7713d7a, 8f5e093) were not run again. The first
  three make the simulated operator follow the manual. eecc570 corrects when a scenario expects a lost majority, 7713d7a
  follows the log's new repair, and 8f5e093 keeps a fault from destroying the reserve without freeing space.
- **Seed 400024369** passes now, but it is another trace than at ace1493, so that proves nothing. It has no test.
- **`GrayFailureTest` keeps two seeds.** Each further one costs over a minute of CPU time.

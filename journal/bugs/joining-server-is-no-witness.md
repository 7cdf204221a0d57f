# A server that was probed while it joined became a witness only a second later

Found by CI, in one failure of `test_reads_and_writes_continue_without_masters`.

**Symptom.** The masters and one of four tablet servers were killed within a second of the cluster's first start. Some
tablets had no leader until they returned. One tablet server's witnesses were still two tablet servers and three masters.

**Cause.** The masters announce a new tablet server before it has synced its identity, and until then it refuses probes.
The next probe came after 1 s, when too few of the present witnesses were alive to complete a change. The recent changes of
the client and of the elections were suspected first, but 92445bc has the race too.

**Fix.** A tablet server repeats a probe that a running server refuses after 10 ms, and doubles the delay up to 1 s.
An address that a peer's hello had supplied before a master did started no check, with the same delay. It does now.
The test of that showed a third delay: if a witness had two open calls, the position that completes a change waited for
the next tick, up to 0.5 s. It is now sent when a call returns.

**Failed attempt.** The first version also retried on masters, and checked for every unprobed address. That moved two
simulator tests, so both parts were narrowed to the cases that need them. Both tests depend on their seeds without this
change too. `CutOffLeaderIsReplacedThroughADegradedFollower/2` took 332 ms, which is a known issue.
`OnlyTheLongestOfTwoSurvivingLogsFoundsAGroupAcrossAFailover` failed with 5 of 40 seeds both with and without that version.
In the run that was examined, the three tablet servers and the master that it kills were four of another master's five witnesses.

**Test.** `MasterWitnessTest.ServerThatRefusedAProbeWhileJoiningSoonReplacesAMaster` and
`ServerThatIsFirstKnownFromItsHelloSoonReplacesAMaster`.
A loop of real cluster starts found an incomplete witness list after ten rounds of the load in 10 of 349 starts of 92445bc.

**Cost.** A few more probes while a server joins. A change of witnesses still needs a quorum of the present ones, so the
same failures within milliseconds of a join have the same effect.

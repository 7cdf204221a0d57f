# The benchmark failed a correct run

**Found by** CI, in `test_steady_state_is_verified_through_a_silent_loss` under ThreadSanitizer. A model repeated it in 1 of 197 runs.

**Symptom.** "after_run: the cluster check with checksums failed", without a mismatch or a wrong row. `nyala demo` runs the same code.

**Cause.** The runner waited for a healthy verdict, and then required the next one, with checksums, to be healthy too. It made an
exception only if every message contained "changing its witnesses". "and 1 more of the kind changing_witnesses" and "1 tablet is being
moved" do not. Under ThreadSanitizer, the check with checksums met a change of witnesses in 8 of 24 runs, with up to five of the six
servers in it. CI's own error text was lost, so that this failed it remains an inference.

**Wrong guess.** An exception for the state `rebalancing` seemed sufficient. But [a leadership transfer gave
`unavailable`](cluster-check-reports-a-leadership-transfer-as-an-outage.md), and on busy cores a server that stalls during the survey
rightly gives `degraded`. The runner had always waited through those verdicts, unless one fell on its last call.

**Fix.** A run needs one healthy verdict that has compared every tablet, within `recovery_timeout`, like
`nyala cluster check --checksum --wait`. A mismatch is final. The error now has the findings.
A review showed that a cluster which keeps failing after its repair would then pass, so the second verdict worse than `rebalancing` is final too.

**Test.** tests/python/test_bench_checksums.py.

**What remains.** That test offers a fixed load, for which instrumented servers need about 4 cores. With about 2, its scans fall 30 s
behind and fail: 3 of 24 runs, beside other cluster tests on 8 cores of a machine with a load average over 100. With three at a time on
those cores, 40 of 40 passed. So `make test-threads` must keep running alone, with a worker for every 4 cores.

# A planned promotion blamed a replicator that was catching up

**Found by** the simulator: seed 9 of `StandbyFaultTest.PlannedPromotionLosesNoRow`, after an unrelated change had shifted its timing.

**Symptom.** The promotion timed out with "check that `nyalad replicator` runs", although one ran and made progress.

**Cause.** That seed has pages of 258 bytes, so the stream reads one row per round trip: 35 to 350 rows a second, beside about 100 new ones.
The catch-up after 50 s of faults took 54 s, and the promotion's timeout ended half a second after its first checkpoint.
The first guess was a round that is extended for ever, or a skipped checkpoint. Tracing the resolved timestamp ruled out both.

**Fix.** If the standby has advanced during the wait, the error gives its lag, and says to repeat the promotion. The test assumed that any
catch-up fits one timeout, which its own random page size does not ensure. With pages below 512 bytes it now repeats the promotion once, and only after that error, so a
replicator that stalls still fails it. A review judged a repetition for every seed to be weaker than the old test; for those seeds it still is.

**Open.** A catch-up resumes at the lowest timestamp of all tablets. The five sessions of that run each began again at the same one.

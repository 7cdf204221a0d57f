# A replica never applied again after its copy was postponed

**Found by** the simulator's seed 41, after a new heartbeat field had shifted its timing. A model traced the log.

**How it showed.** A tablet had no ready leader 180 s after the last fault. The elected replica had applied nothing
since a passing read error had marked it as corrupt.

**Cause.** A corrupt follower pauses its apply during a download. A source postpones the tablets beyond
`max_bytes_per_copy`, and that path did not end the pause. If the replica then became readable again, its request was
dropped, and no later download ended the pause.

**Fix.** A postponement ends the pause, as a failed download does. It has no cost.

**Test.** `CopyTest.ReplicaThatIsReadableAgainAppliesAfterItsCopyWasPostponed`.

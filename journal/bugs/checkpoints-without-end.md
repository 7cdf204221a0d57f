# A pinned, damaged log was checkpointed without end

**Symptom.** In about one of 100 seeds with splits, a server's log grew to over 1 GB within simulated seconds after log damage.

**Cause.** While the log must be released whole, each `PlanRelease()` moved the release target to the log's end, which checkpoints
every replica. An entry that a copy pins prevents the release. Once one round of checkpoints exceeds a log file, it makes the next
plan due. By default that takes 16 MiB of checkpoints, which 2,000 replicas with 80 segments each have.

**Fix.** The target stays while an entry below it is retained, unless newer damage lies above it.

**Test.** `DamageTest.CheckpointsEndWhileACopyPinsADamagedLog`.

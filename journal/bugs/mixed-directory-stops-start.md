# A data directory with files of two moments can keep its server from starting

**Open.** No data is lost, since the other replicas are intact.

**Found by** the simulator, in 1 of 12,000 seeds (7310925).

**Symptom.** A tablet server was restored from a mixture of two images of its disk, as a copy of a running server's directory would be. Every start ended with
"the snapshot of tablet 6 is malformed or has an unknown format version", where the server should have rebuilt its log or quarantined its data.

**Cause**, from reading only. A checkpoint names its table's schema, which is in another record of the log. The salvage of a damaged log checks that this record exists, but the replay of a log that looks intact does not.
`Tablet::Restore` then cannot tell the missing schema from a later release's format, at which it must stop.

**Test.** None. Any change of the simulator's timing gives that seed other faults.

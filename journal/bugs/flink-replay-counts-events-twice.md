# The replay of an insert-only Flink query left the failed attempt's rows

**Found by.** An independent model tester.

**Symptom.** `flink_replay_counts_events_twice`: after one task failure, processing-time windows counted about 2,600 of 2,000 events. An
explicit `'sink.defer-until-checkpoint' = 'true'` had no effect.

**Cause.** Only queries with retractions were deferred, but the keys of any query can depend on timing.

**Fix.** [Every SQL job that can restart is deferred](../decisions/flink-defers-every-query.md), also without a declared key, and the
option decides if it is set. A job that restarts although it was submitted without a restart strategy fails.

**Tests.** `DeferredSinkTest.replayInAnotherOrderLeavesNoStaleRow`, `everyQueryThatCanRestartNeedsConsistentCheckpoints`,
`optionDefersEveryQuery` and `unexpectedReplayFailsTheJob`; `RestoreTest.savepointOfUndeferredSinkIsRestored`; `GeneratedQueryTest`.

**Cost.** See the decision.

# A Flink replay leaves rows that the query has retracted

The [redesign of the sink](../decisions/flink-retractions.md) has replaced the code and tests below, and closed what they left open.

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** `flink_replay_leaves_stale_rows`: with mini-batches and `HAVING`, the first attempt wrote ten rows and
failed. The replay merged each row with its retraction and emitted neither, so the rows stayed.

**Cause.** The sink writes rows before their checkpoint, and nothing undoes a write that the replay does not repeat.

**Fix.** Partial. An updating query is refused with mini-batches; a compiled plan has
[its own check](flink-compiled-plan-leaves-stale-row.md). Top-N and outer joins
of two streams can still leave such a row, because their changelogs depend on arrival order. The first attempt refused
only queries that can retract rows, and failed its test: the planner calls `getChangelogMode` before it decides on
`UPDATE_BEFORE`, so a sink cannot tell a filtered aggregation from a plain one.

**Tests.** `NyalaSinkTest.miniBatchesAreRefusedOnlyForUpdatingQueries`.

**Cost.** Updating jobs must turn mini-batches off, even those that never retract a row.

## Why the sink cannot repair it

After the restart, the sink has the checkpoint and the replay, and neither names the stale key. A scan of changes
since the checkpoint names it, but not its writer, so undoing it could destroy another client's write.

- Holding rows until their checkpoint's barrier only narrows the window: the checkpoint can fail after the flush.
- Holding them in state until the checkpoint completes is sound, but breaks two promises: that a checkpoint's rows
  are on a majority when it completes, and that a row waits at most 100 ms.
- Keeping all three promises needs an undo log per attempt in the tablets, with each row's earlier value. That was
  not built.

## Review

A model that read this fix asked to accept a plain `GROUP BY` or a keep-first deduplication, which retract no key.
Flink 2.3's planner has five calls of `getChangelogMode`. Each passes a constant or only the kinds of modification,
which are the same with and without `HAVING`. Failing at the first retraction instead is unsound, because the replay
may merge exactly that one. The refusal stays.

`NyalaSinkTest.knownIssueReplayOfTopRowLeavesStaleRow` shows what remains, as an expected failure.

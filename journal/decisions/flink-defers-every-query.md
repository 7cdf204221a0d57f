# The Flink SQL sink assumes nothing from the changelog mode

## Problem

The [previous design](flink-retractions.md) drew three conclusions from the row kinds that the planner declares. Independent model testers
found a query against each:

| Conclusion | Counterexample |
|---|---|
| Without `DELETE`, the sink needs no `UPDATE_BEFORE` | [A join of two aggregates](../bugs/flink-join-condition-leaves-stale-rows.md) |
| With `DELETE`, rows can leave the result | [A deduplication](../bugs/flink-deduplication-is-retracted.md) |
| Without retractions, a replay writes the same keys | [A processing-time window](../bugs/flink-replay-counts-events-twice.md) |

## Decision

1. The sink asks for `UPDATE_BEFORE` from every updating query, so it gets the changelog that Flink's own `SELECT` gets.
2. It defers the writes of every job that can restart, whatever the query.
3. It relaxes a rule only for operators that `PlannerInternals` lists, whose source was read. An unknown operator gets the strict rule, which
   can refuse a job, but cannot store a wrong result.

A deferred row with an invalid value would fail every restore of its checkpoint, so the writer validates the rows before that. They are
thus encoded twice.

`GeneratedQueryTest` compares the table with Flink's result, for generated queries, failures whose replay differs, and restores.

## Options that were rejected

| Option | Reason |
|---|---|
| Ask for `UPDATE_BEFORE` only if the plan has a join | `getChangelogMode` does not see the plan, and lookup and temporal joins would need the same. |
| Write at once if the plan is known to be deterministic | The source and every function would have to be known too. |
| Defer jobs that cannot restart | They have no replay. A batch load would have to fit in the heap, and an unbounded job would never write. |
| Shuffle an insert-only input directly | The shuffle ends the chain of the operator before it, whose generated ID then changes, so a savepoint of 0.5.0 could not be restored. An operator that forwards each row keeps the chain. |
| Always shuffle an updating input, to allow a rescaling from parallelism 1 | That changes the committer's ID in the savepoints of 0.5.0. Flink accepts a second ID for a restore, but it depends on the whole graph, which the sink does not see. It was [built later](../bugs/flink-rescaling-from-one.md), by reading the savepoint. |

## Cost

- A row of a job with checkpoints waits for its checkpoint instead of 100 ms, is shuffled, and counts against the limit on the heap. An
  update of a `GROUP BY` is two records. The throughput was not measured, because the machine was overloaded.
- Jobs with `AT_LEAST_ONCE` checkpoints, and unbounded ones with restarts and no checkpoints, need `'sink.defer-until-checkpoint' = 'false'`.
- A join of aggregates into some columns, or into a table with a version column, needs a `sink.retraction-mode`.
- The new operators shift the generated IDs of a statement set's other branches, and with `UPDATE_BEFORE` the planner may merge two equal
  aggregations or normalize a source. Flink then refuses a savepoint of 0.5.0. A sink of a query without retractions in that release gets its
  former operators from that option together with `ignore-update-before`, with which it does not ask for `UPDATE_BEFORE`.

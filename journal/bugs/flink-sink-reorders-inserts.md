# An insert-only Flink query left older values of its keys

**Found by.** An independent model tester, with `flink_sink_parallelism_reorders_upserts`.

**Symptom.** With an ordered source and `sink.parallelism`, or a `UNION ALL` of inputs with different parallelisms, the job succeeded and 60 to 90% of
the keys had an older event.

**Cause.** Flink distributes rows round-robin where the parallelism changes, and its planner adds a shuffle by key only for updates. The sink's own
shuffle came after such an edge, the undeferred sink had none, and unions were repaired only for updates.

**Fix.** The parallelism changes at a shuffle by key in every SQL sink, and each subtask of a union's input sends to a fixed subtask.

**Not changed.** A source's `scan.parallelism` asks for such an edge, before the query has computed the key. The manual says so.

**Cost.** A hash of the key for each row. A union's input with a lower parallelism than the first passes one subtask until the next shuffle.

**Test.** `InsertOrderTest`.

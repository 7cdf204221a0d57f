# A Flink union reordered a changelog, and retracted rows stayed

**Found by.** `GeneratedQueryTest`, with seed 48.

**Symptom.** The `UNION ALL` of a source of upserts and a changelog left two deleted rows in the table.

**Cause.** It is in Flink 2.3.0. A union has the parallelism of its first input, and an input with another one is distributed round-robin.
A retraction then overtakes its row, and the upsert materializer ignores a retraction that it cannot match.

**Fix.** In an updating query, the sink sends such an input to one subtask, which keeps its order.

**Rejected.** A refusal would also stop the unions of inserts, since the job's graph does not show which input has retractions. A hash
of the row fails for a column that is computed anew for the retraction.

**Test.** `RetractionTest.unionKeepsTheOrderOfEachInput`.

**Cost.** Up to the next shuffle, one subtask processes that input. The sink changes a private field of Flink's graph.

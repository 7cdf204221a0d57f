# An aligned checkpoint splits an update that a source emits as two records

The [redesign of the sink](../decisions/flink-retractions.md) has replaced the code and tests below, and closed what they left open.

Found by a model that reviewed the Flink sink and wrote none of the code, with `flink_source_splits_update`.

**Symptom.** A changelog source emits the old and the new row separately into a query with `WHERE`, and a barrier falls between
them. The job succeeds, but an omitted column is erased, and a row of equal version is lost.

**Cause.** The sink releases its retractions at a barrier. Behind a filter, a lone retraction looks like half of an update.

**Not attempted.** Holding retractions in state beyond a barrier would only move the limit to a timeout.

**Test.** `NyalaSinkTest.knownIssueCheckpointBetweenDeleteAndInsertLosesRow` shows the loss at the sink.

# With `ignore-update-before`, the updates of a Flink join erased omitted columns

**Found by.** An independent model tester.

**Symptom.** `flink_ignore_update_before_erases_columns`: an inner join of a changelog without deletes erased another writer's column in
12 to 28 of 100 rows.

**Cause.** The mode took every `DELETE` as final. Flink's upsert materializer, an aggregation and a top-N also emit one for half of an
update, and a checkpoint or a timer can separate it from the new row.

**Fix.** The mode trusts a `DELETE` only if the plan copies a source. Otherwise it is as `delete-if-safe`: the job fails before a delete
that can lose data. The reproduction's job is thus refused, and needs the mode `ignore`.

**Why it is refused.** These ways to run it were rejected on paper:

- Carrying the `DELETE` over one checkpoint only moves the limit, since nothing bounds the delay of the new row.
- Restoring the row kind behind the materializer loses a delete. A parallel join can deliver +U(b), -D(b), -U(a), where the
  `UPDATE_BEFORE` removes the key's last row.
- Bypassing the materializer loses the order of a key's changes, and its state in savepoints.

**Test.** `RetractionTest.ignoreUpdateBeforeRefusesDerivedDelete`.

**Cost.** Such a query with real deletes must use `delete`, and accept its risk.

# A Flink restore found the columns of its stored changes by name

**Found by.** An independent model tester.

**Symptom.** `flink_restore_writes_into_other_column`: a restore wrote a renamed column's values into the new column with its name.
`flink_restore_after_column_change`: it failed after a column was dropped or renamed.

**Cause.** A `ChangeBatch` had only names, and every restore writes the last batch again.

**Fix.** It has the IDs of its cluster, table and columns. A value is written only to the column with its ID, and only if the restored statement
names that column. Another table is refused, unless an option allows it. A batch of 0.5.0 has no IDs; its key and version are found by their roles, and
the other columns by name.

**Wrong guess.** The first plan took the IDs when the subtask opened. If a column is then replaced under the running job, a restore would
omit the new column's values. The writer therefore gets one row at each checkpoint, which refreshes its schema.

**Rejected.** Writing a column that the statement no longer names can overwrite its new owner's values. Discarding the batch of another table loses rows
if that table is the restored backup of the first.

**Tests.** `RestoreTest`.

**Cost.** One more client for each subtask, and one get for each checkpoint with changes. A subtask asks the masters for the cluster's ID when it opens.

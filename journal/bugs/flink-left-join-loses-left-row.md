# A left join loses its left row

The [redesign of the sink](../decisions/flink-retractions.md) has replaced the code and tests below, and closed what they left open.

**Found by.** A model that tested the Flink sink and wrote none of the code.

**Symptom.** `orders LEFT JOIN payments` joins two changelogs on their primary keys. A payment is inserted, updated and deleted.
The job succeeds, and the table has no row for the order instead of `(1, NULL)`. It takes no option and no fault. Without the
update, the result is right.

**Cause.** It is in Flink 2.3.0. The sink requests `ChangelogMode.upsert(false)`, so the planner drops `UPDATE_BEFORE` ahead of the
join. For the payment's changes the join emits `+I(1, 1)`, `+I(1, 2)` and `-D(1, 2)`, and no final `+I(1, NULL)`. That model saw
the same without Nyala, through `toChangelogStream`. The join emits that row when its count of matches falls to zero, and
apparently counts the `UPDATE_AFTER` as a second match. Another revision of Flink's `StreamingJoinOperator` has a guard
against that double count; it was read, but not run.

**Attempt.** The sink requested `ChangelogMode.all()`. Each case ran once with each jar, on a real cluster:

| Job | `upsert(false)` | `all()` |
|---|---|---|
| The join above | Loses the row | Right |
| That join with an update and no delete, unaligned checkpoints and an omitted column; the payment precedes the order | Right | Fails at the update |
| `SELECT id, MAX(amount) ... GROUP BY id` of that changelog, with the same settings | Right | Fails at the update |

Each update becomes a retraction and a new row, and the sink must [refuse a retraction](flink-retraction-released-early.md) that a
checkpoint could separate from its new row. The change fails jobs that work, so it was dropped.

**Rejected without a trial.**

- Requesting `UPDATE_BEFORE` only for outer joins: `getChangelogMode` receives only the row kinds, which an aggregation can share.
  The sink sees the operators after the plan is fixed.
- Refusing outer joins once the operators are visible: that fails those whose right rows are never deleted, which are correct.
- Writing the row in the sink: the delete of a left row reaches it as the same `-D(1, 2)`.

**Workaround.** A filter on a non-key column of the right input makes the planner keep `UPDATE_BEFORE`. It was in
the manual. The mirrored `RIGHT JOIN` loses the row too, and the filter corrects it. A
`FULL JOIN` with `COALESCE` of the keys and `ON CONFLICT DO DEDUPLICATE` was right without a filter.

**Tests.** `NyalaSinkTest.knownIssueLeftJoinLosesLeftRow`, an expected failure, and `leftJoinWithFilteredRightInputKeepsLeftRow`.

# A SQL statement read a table that had been renamed away

Found by a model that tested SQL and wrote none of the code, with `renamed_table_read_after_swap`.

**Symptom.** While a loader exchanged two tables by renames and emptied the former one, statements counted 0 rows.

**Cause.** A statement resolves its names first and chooses its timestamp at the first scan. A handle follows its table
through a rename in between.

**Fix.** Once the timestamp is chosen, each table must still have its name, in the handle and at the leader master.
Otherwise the statement starts again, up to three times. Choosing the timestamp first was not possible: it comes from the
tablets that the rewritten statement needs, and the rewrite needs the tables.

**Test.** `test_name_means_table_of_snapshot` in `tests/python/test_sql_equivalence.py`.

**Cost.** One more request to the leader master for each table of a statement.

**Review.** A model that tested this fix and wrote none of the code found `drop_of_unread_table_fails_statement`: 133 of
879 statements failed while a table named like one of their columns was dropped repeatedly. Every table whose name occurred in
the text was opened, and the new refresh failed for a dropped one. Now only the table references of the syntax tree count. With
a table function, `SHOW` or no tree, the text still decides, since a literal may name a table. A table that is gone when it is
opened is left out, and a later drop before the snapshot starts the statement again, at most 3 times.
`test_drop_of_unread_table_does_not_fail_statement` shows it. A statement whose own table is dropped in that interval reports
an unknown table, as if it had started after the drop.

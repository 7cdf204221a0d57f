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

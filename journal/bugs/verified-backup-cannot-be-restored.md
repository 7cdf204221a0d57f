# Two valid tables could not be restored

Found by a model that tested backups and wrote none of the code, with `verified_backup_cannot_be_restored`.

**Symptom.** The restore of an incremental backup with a column `.source` ended in a traceback. That of a row
near 32 MiB, to which a column with a default had been added, was rejected for its size.

**Causes.** pyarrow's join reads a leading period as a field path. A stored row can grow past the limit of a write
through added columns.

**Fix.** The reader names columns by ID until it yields them. When a load is rejected for a row's size, the final run
builds the staging table again: it creates it with the first columns only, writes each large row as soon as the table
has its last column that is not at its default, and adds the other columns.

**Failed idea.** Leaving the default cells out of the write does not help, since the server checks the merged row.
Raising that limit would change what the documents promise to reject.

**Tests.** `test_any_column_name_can_be_backed_up_twice`, `test_rows_that_added_columns_made_oversized_are_restored`.
**Cost.** Such a table is read twice, and its rows of 31 MiB or more are held in memory. An export of it still fails
to import, with the row's size in the message.

# A replay revived a deleted row in a mirror or a copy

Found by a model that wrote none of the code, with `change_scan_omits_delete_version` and `export_loses_delete_versions`.

**Cause.** A table with a version column remembers the version of each delete in a tombstone. Only backups copied
those. A scan of changes returned a delete's key alone, and an export returned only rows.

## Scans of changes

A third pass selects the interval's tombstones, if the version column is projected. A key's versions never fall, so
its highest tombstone is its last. The pass runs on the server, so every client has it, and it skips each block
without tombstones. Below feature level 3 the history has no tombstones, and the version of a key that was written
again after the interval is null.

Rejected: taking the version in the pass that lists the changed keys. That pass also selects rows from after the interval.

## Exports

Other programs must not see a deleted row. The options were judged by reasoning; only the chosen ones were built.

| Location of the tombstones | Verdict |
|---|---|
| Rows with a flag | DuckDB and Spark would count them |
| The Parquet footer's metadata | Every reader loads all of it, and pyarrow limits a string to 100 MB by default |
| Bytes between the last row group and the footer | Chosen for Parquet: one file, no limit, and pyarrow, DuckDB and Polars skip them |
| A sidecar file | Chosen for CSV and JSON Lines, which have no hidden bytes. It can be lost, so the export names it. |
| Refusing text formats | Breaks every export for a spreadsheet |

The sidecar has the text file's SHA-256. Without it, a stale sidecar would make the table ignore writes to keys that
nobody deleted. It also has the definition, since `--create` would otherwise create no version column.

**The first design applied every tombstone.** That loses data in a plausible workflow: rows are moved to an archive
table and deleted in the source, whose export is later imported into the archive. So by default an import stores only
the tombstones of keys without a row, at the cost of one lookup for each. The lookup needs no atomicity: a row that is
written after it meets the tombstone as if that had arrived first.

**No fix exists** for a file that was exported by an earlier release or rewritten by another program, because the
information is not in it. The import says so for Parquet. It cannot for a text file that has lost its sidecar.

**Tests.** `tests/python/test_exported_tombstones.py`, and `test_mirror_of_changes_ignores_the_same_replays_as_its_source`.

## The later refusal

A notice did not stop a script. A table with a version column now refuses a file that is recognizably an export without its tombstones, unless
`--tombstones none` is given.

| Format | How an export is known |
|---|---|
| Parquet | It has the table's definition, but no list of tombstones |
| JSON Lines | Its first line ends with a space and a tab, which JSON parsers skip |
| CSV | Its header has exactly the table's columns, all in quotes |

CSV has no bytes that every reader skips: Python's `csv` module returns a blank line as a row, and a comment is no CSV at all. So a file of pyarrow
or R with those columns is refused too, and needs the option. Refusing every file without tombstones was rejected, since a feed of new rows is the
main use of such a table.

**No fix exists** for a copy that a program makes from a scan. The target gets the same upserts as from a program whose source never had a delete.

**Test.** `test_export_without_its_sidecar_is_refused` replaces the expected failure.

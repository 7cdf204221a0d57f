# An import omitted tombstones, or the definition, without saying so

**Found by.** An independent model tester, with the five scripts below.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `empty_export_loses_tombstones` | Deleted rows stayed after the import of a directory | It skipped empty files, and so their sidecars | An empty file with a sidecar is imported. A sidecar without a file is named. |
| `expired_tombstone_stops_import` | A replay revived a row of a later file | One tombstone outside the ranges ended the loop over the files | Each is stored, skipped or rejected by itself, and the last two are counted |
| `edited_export_create_does_not_stop` | The table had a generated key and no version column | A changed file had no definition, and the digest was compared only if the key matched | `--create` compares the digest first |
| `sidecar_name_refuses_directory` | `_day=1.csv.tombstones` was taken for data | The exception for partition directories applied to files too | Only directories have it. A sidecar that is listed beside its file is left out. |
| `import_counts_ignored_rows` | A row of an older version counted as imported | Only row errors were subtracted | `ignored_rows` are rejected, or counted as ignored with `--upsert` |

**Wrong guess.** That row errors cover every bad tombstone. The lookup of the mode `absent-keys` refuses a whole batch for one key that its column
cannot hold, so such a batch is halved until that key is alone.

**Test.** The last six tests of `tests/python/test_exported_tombstones.py`.

**Cost.** Tombstones are written one batch at a time, without a pipeline. Below feature level 5, servers do not report ignored rows.

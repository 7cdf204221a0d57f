# `import --create` dropped parts of an exported definition

Found by a model that tested imports and exports and wrote none of the code, with `parquet_export_loses_definition`.

**Symptom.** The copy's ranges did not roll. With `--hash-buckets` or `--column`, it had no version column, defaults
or ranges.

**Cause.** The policy was left out on purpose, and either option discarded the whole definition.

**Fix.** The options change only their part of it, and the rolling policy is set. The table is created under its own
name, so nothing is published later.

**Two promises conflict** for an old export: its retention would drop the imported rows at once, and rolling would add
a range for every interval since. The import keeps the rows, leaves out the retention or the policy, and says so.

**Tests.** `test_options_change_only_their_part_of_a_definition` and
`test_rolling_resumes_unless_it_drops_rows_or_fills_a_gap` in `tests/python/test_exports.py`. **Cost.** One more
alteration.

**Review.** Found by a model that reviewed the fixes to imports and wrote none of the code, with
`partitioned_exports_refused`. This fix refused `--column region:string` for an export in `region=north`, because the
stored definition lacks that column. Now the columns of partition directories, and those of `--column` that some file
has, are added to the definition as nullable columns. Test: `test_partition_directory_extends_an_exported_definition`
in `tests/python/test_file_ambiguities.py`.

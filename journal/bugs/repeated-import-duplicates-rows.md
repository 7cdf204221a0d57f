# The spelling of a path changed a file's ID

Found by a model that tested imports and exports and wrote none of the code, with `repeated_import_duplicates_rows`.

**Symptom.** A file in `day=2027-01-08` that was imported by its full path, and again from inside that directory,
added its rows twice.

**Cause.** The partition columns, which `_file_id` hashes, came from the path as typed.

**Fix.** They come from the absolute path and from the target of symbolic links.

**Rejected.** Leaving the columns that the file has out of the hash would change the IDs of files that 0.3.0 imported
by their full paths. **Limit.** Two files with the same name, contents and partition values count as one.

**Tests.** `test_spelling_of_a_path_does_not_change_the_rows` in `tests/python/test_file_values.py`. **Cost.** A
directory such as `run=3` above the working directory now adds a column, as it did for a full path.

**Review.** Found by a model that reviewed the fixes to imports and wrote none of the code, with
`upgrade_duplicates_keyless_rows` and `equal_files_count_as_one`. This fix changed the ID of a file that 0.3.0 had
imported through a link or a relative path, so repeating the command added its rows again. No hash can both ignore
the spelling and match those IDs. So if the two IDs differ and the table has rows with only the old one, the import
uses that. Equal files of one command now get consecutive IDs; the limit above remains between commands, where a copy
cannot be told from a moved file. Tests: `test_repeated_import_uses_the_file_id_of_the_previous_release` and
`test_equal_files_of_one_import_are_all_kept_once` in `tests/python/test_file_ambiguities.py`. Cost: up to two counts
for each file whose IDs differ.

**Review.** A model that reviewed that fallback and wrote none of the code found `previous_file_id_drops_partition`, which
is open. A file that is named relative to a working directory such as `day=2` takes the ID of an equal file from a plain
directory. Comparing the stored partition values does not help: 0.3.0 stored the same ID and a null `day` for both files, so
its repeated import would add the rows again. `test_equal_file_in_a_partition_working_directory_is_kept` is the expected failure.

**Fix of both limits.** A copy cannot be told from a moved file, so the import asks. The low 20 bits of an ID now hash the file's
real path. One range scan finds the IDs of equal files; if the file's own ID is not among them and another is, the import stops
and names `--equal-files`. An ID of 0.3.0 has no path, so it always asks. Hashing the path into all bits was rejected, since a
moved file would silently be added twice; asking for every known file, since that would break the repetition of a failed import.
Tests: `test_equal_file_of_a_later_import_needs_an_option`, `test_equal_file_in_a_partition_working_directory_is_kept`.
Cost: one scan for each file. Repeating an import of 0.3.0 needs the option, and 0.3.0 does not recognize the new IDs.
Two paths of separate commands collide with a probability of one in a million.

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

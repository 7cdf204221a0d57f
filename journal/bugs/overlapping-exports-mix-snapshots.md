# Exports shared a temporary file, and reset the mode

Found by a model that tested imports and exports and wrote none of the code, with `overlapping_exports_mix_snapshots`
and `export_resets_file_mode`.

**Symptom.** Two exports from containers left a mixture of two snapshots. An export made a private file readable, and
replaced a symbolic link instead of its target.

**Cause.** The temporary file was named by the process ID, opened without `O_EXCL`, and created with the default mode
beside the unresolved path.

**Fix.** `create_replacement` resolves the path, creates a file with a random name exclusively, and copies the owner
and the mode. The export also reads the table's definition before and after it opens its scan, and repeats that if
they differ; this race was found by reading, and has no test.

**Limit.** SIGTERM and SIGKILL leave the hidden partial file. Access control lists are not copied.

**Tests.** `test_overlapping_replacements_with_one_process_id_do_not_mix` and `test_export_keeps_the_mode_and_a_link`
in `tests/python/test_exports.py`. **Cost.** None.

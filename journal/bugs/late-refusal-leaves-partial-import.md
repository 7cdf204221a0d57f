# A late refusal did not say that rows were stored

**Found by.** A model that tested the clients and wrote none of the code.

**Symptom.** The last row of a 64 MB file needed `--quoting`. The error did not mention the 165,862 stored rows, and the advised
command rejected them as existing keys.

**Cause.** An import streams. An error of the reader discarded the results of pending writes, and only a failed write advised `--upsert`.

**Fix.** After an error of the reader, the import waits for its pending writes and lists their rejections. The error then gives the
count of stored rows, and advises `--upsert`, or dropping a table that the command created.

**Rejected.** Checking all files before the first write would read every import twice.

**Tests.** `test_late_refusal_reports_the_imported_rows` and `test_refusal_of_a_later_block_follows_the_results_of_all_writes` in
`tests/python/test_file_ambiguities.py`. **Cost.** The error appears after the pending writes end.

**Review.** A model that reviewed the fix found two more bugs.

- The advised `--upsert` overwrote a row that the first command had rejected as existing. The message now says what a repeated
  import does with and without that option. The advice after a failed write has the same warning.
- An `OSError`, such as a full disk under `--rejections`, omitted the count. It is now given as a lower bound, since writes may
  be pending then. Test: `test_os_error_reports_the_imported_rows`.

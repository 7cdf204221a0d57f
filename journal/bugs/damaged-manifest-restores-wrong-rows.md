# A flipped bit in a manifest restored wrong rows

Found by a model that tested backups and wrote none of the code, with `damaged_manifest_restores_wrong_rows`.

**Symptom.** A flip in the key `file_name`, or in a column ID, passed `verify`, and the restore lost updates or a column.

**Cause.** The JSON records had no checksum, and an unknown key was ignored while the missing one got its default.

**Fix.** Each record begins with its SHA-256, and unknown keys are refused, so a flip cannot turn a record into one
without a checksum. A manifest of 0.3.0 is compared with its plan, which repeats the definitions and tablet IDs; its
file names and hashes are checked against the files, and its row counts by the restore. Comparing it with the
`TABLET.json` files would be wrong: two processes may each write a valid record for one tablet.

**Test.** `test_no_flipped_bit_in_a_manifest_changes_the_verified_rows` flips a bit in every byte, for both formats.
**Cost.** Reading a manifest also reads its plan.

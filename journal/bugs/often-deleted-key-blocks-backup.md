# A backup did not end if one key was deleted very often

**Found by** a model that reviewed the fix for hot keys and wrote none of the code.

**Symptom.** After 10,000 deletes of one key of 30 KB, a backup never ended, and a server limited to 256 MiB took 667 MiB.

**Cause.** The scan of a versioned table's deletions returned every tombstone of a key, and a page cannot end between them.
Above the frame limit of 256 MiB, it was never delivered.

**Fix.** `DeletionSink` keeps each key's highest version, which has the same effect on a restore as all of them. It removes
the others whenever its size has doubled. With [truncated index keys](long-keys-exceed-memory-limit.md) too, the backup ends.

| Rejected on paper | Reason |
|---|---|
| `DistinctKeySink`, as for changes | It keeps the first row, and sources arrive in any order of time. |
| Overwrite the kept version in place | A version may be a string. |

**Test.** `test_backup_stores_only_the_last_delete_of_a_key`.

**Cost.** A page of deletes is copied and sorted.

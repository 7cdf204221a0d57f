# A scan of changes never ended if one key was written often

**Found by** a model that tested storage and wrote none of the code (`storage/scan_changes_hot_key_hang`).

**Symptom.** After 40,000 updates of one key of 1,000 bytes, `scan_changes` and incremental backups got empty pages forever.

**Cause.** The pass that lists changed keys kept every version. The page overflowed, and the search for a shorter one took
a count of versions for a count of keys, so the page ended at its own start key.

**Fix.** That pass and that search keep one row per key.

**Test.** `TabletStoreTest.ChangeScanEndsAlthoughTheVersionsOfAKeyExceedAPage`.

**Cost.** A hash set of the page's keys. A backup's scan of deletions still puts all tombstones of one key in one page.

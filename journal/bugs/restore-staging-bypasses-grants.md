# The documented grant for restores opened everyone's restores

**Found by.** An independent model tester, with `restore_staging_bypasses_grants`.

**Symptom.** The manual told a user who restores a table without a namespace to get `manage` on `_restore_*`. That user could read and change the temporary table of an
admin's restore of `salaries`, which then kept the changed row.

**Cause.** The temporary names of all such restores share one prefix, which has nothing to do with the final names.

**Fix.** A temporary table matches only the patterns that cover its whole namespace, and so each name that it can get. Putting the final name into the temporary one was
rejected: an interrupted restore of 0.5.0 could not continue, and that release's backups would not leave such tables out.

**Test.** `GrantsTest.TemporaryTableOfARestoreNeedsItsWholeNamespace`. **Cost.** A user without the pattern `*` can restore only into a namespace.

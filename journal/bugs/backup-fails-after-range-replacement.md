# A backup never finished if a range was replaced while it was planned

Found by a model that tested the operator's tools and wrote none of the code, with `backup_fails_after_range_replacement`.

**Cause.** The plan had tokens of the new tablets at a timestamp before the old range's drop. They can never be opened, and
the backup waited for the new tablets to be dropped.

**Fix.** The planning opens the token of each tablet that did not exist before the snapshot, and takes a new snapshot if its
range was dropped. Skipping the error would have left that range silently empty.

**Test.** `test_range_that_is_replaced_during_the_planning_is_backed_up` in `tests/python/test_backup.py`.
**Cost.** One more listing of each table's tablets.

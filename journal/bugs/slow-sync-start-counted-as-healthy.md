# The start of a slow sync counted as healthy time

`GrayFailureTest.ServerWithASlowDiskIsDemoted/2` failed after a change of unrelated timing: 1 of 24 seeds, against none before.
After 10 s, an observer had 5.7 of the 6 s of evidence that a verdict needs.

**Cause.** A frame reports the age of the running sync. After a quick sync, the first 100 ms of a slow one were below the
threshold, and drained the evidence instead of adding to it.

**Fix.** Once a sync has taken twice the threshold, its beginning counts too. The test is unchanged.

# A repair copied a split table's history once for each tablet

**Found by** an independent model tester.

**Symptom.** 3 MB of rows, overwritten four times and split into 100 tablets, took 20 MiB on each server, and 869 MiB on a replaced one.
A disk of 500 MiB became full, and 45 tablets stayed under-replicated.

**Cause.** A copy transfers whole extents, and the receiver stores them once for each tablet. A child removed other tablets' rows only
from 16 MiB of them, and nothing else counts clipped history as garbage.

**Fix.** `min_clipped_bytes` is 64 KiB, so a copy has at most three times a tablet's own bytes, or 64 KiB more than them.

**Cost.** A small child that has under a third of its extents rewrites its own rows once, and takes a checkpoint.

**Test.** `TabletStoreTest.SmallChildMergesAwayTheRowsOfItsSiblings` had lowered that option for itself, and now uses the default.

# Overwrites of many small tablets leave the disks full

**Open.** An outage of writes without any fault, and probably a regression: 5 of 5 runs with 0.5.0 passed.

**Found by** an independent model tester, with the script of [an earlier bug](garbage-keeps-disk-full.md).

**How it showed.** 240 MB of rows in 128 tablets were overwritten on disks of 400 MiB. In 2 of 10 runs no write succeeded for 75 s, and in 3 others one server ended `full`.
A server had 254 MB of segments in 380 MiB of extent files.

**Cause**, from a trace of the same workload in the simulator, on disks of 50 MiB. On a nearly full disk, a merge is due that frees as little as a sixteenth of its inputs.
The inputs of a small tablet are in files that it shares with others, so the merge frees no file. Its output takes writable space, which returns only when
the remaining extents of those files are relocated. `PlanCompaction` gives merges the space first, and a series of them took the writable space from 5.5 MiB to zero in 100 ms. Then
`SelectFilesForRelocation` has no budget and selects nothing, although a quarter of the files' bytes is unreferenced. Relocations also reserve no space, so concurrent jobs each plan with the whole budget. Which change since 0.5.0 made this likely is unknown.

| Possible fix | Risk |
|---|---|
| On a low disk, plan no merge while the unreferenced bytes exceed both the writable space and an eighth of the files | In a trial, 6 of 6 seeds completed their writes with no server full, against 0 of 6 without it. Merges then stop for as long as no sparse file can be relocated, which could block the one merge that would free a large file. It does not free a server that is stuck already. |
| Keep a part of the reserve for relocation alone | Flushes get less, and a file whose remaining extents exceed that part still cannot be freed. |
| Punch holes where extents are unreferenced | It changes what a crash recovers from, and needs support in the file system. |

**Test.** `OverwriteSpaceTest.KnownIssueRowsOn57PercentOfTheDiskLeaveItFull` is the expected failure. The control is `RowsOn38PercentOfTheDiskStayWritable`.

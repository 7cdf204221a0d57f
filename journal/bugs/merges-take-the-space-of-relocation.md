# Overwrites of many small tablets leave the disks full

An outage of writes without any fault, and probably a regression: 5 of 5 runs with 0.5.0 passed.

**Found by** an independent model tester, with the script of [an earlier bug](garbage-keeps-disk-full.md).

**How it showed.** 240 MB of rows in 128 tablets were overwritten on disks of 400 MiB. In 2 of 10 runs no write succeeded for 75 s, and in 3 others one server ended `full`.
A server had 254 MB of segments in 380 MiB of extent files.

**Cause**, from a trace of the same workload in the simulator, on disks of 50 MiB. On a nearly full disk, a merge is due that frees as little as a sixteenth of its inputs.
The inputs of a small tablet are in files that it shares with others, so the merge frees no file. Its output takes writable space, which returns only when
the remaining extents of those files are relocated. `PlanCompaction` gives merges the space first, and a series of them took the writable space from 5.5 MiB to zero in 100 ms. Then
`SelectFilesForRelocation` has no budget and selects nothing, although a quarter of the files' bytes is unreferenced. Relocations also reserve no space, so concurrent jobs each plan with the whole budget. Which change since 0.5.0 made this likely is unknown.

Under CPU load the script failed far more often, so each attempt ran in many copies on one 32-core machine, on two cores each.

| Attempt | Script on real processes | Simulator |
|---|---|---|
| None | Writes stopped in 7 of 10 runs, and one server ended `full` in the others | 0 of 6 seeds pass |
| Merges leave a third of the unreferenced bytes free, and relocations reserve their space | No writes stopped in 10 runs beside those, but one server ended `full` in 4 | Fails |
| No merge while the unreferenced bytes exceed both the writable space and an eighth of the files | None stopped in 8. In the two runs with the least CPU, servers ended `full`. | 6 of 6 pass |
| The same, and relocations reserve their space | None stopped in 8; one server ended `full` in 2 | Passes |
| The third, only for inputs below the size of a shared file | None stopped and none ended `full` in 24 runs. Beside 8 of those, the old code stopped in 2 of 8, and had a `full` server in all. | Passes |
| **The same, only while some file is selected for relocation** | None stopped and none ended `full` in 8 runs. Beside those, the old code stopped in 1 of 4, and had a `full` server in all. | Passes |

**A regression of the fifth attempt,** found by another independent model tester: after the drop of a table, the one sparse file had 40 MiB of live extents, and 22 MiB were free.
Nothing could be relocated, yet merges yielded, so overwrites of a 2 MB table filled the disk. With one server, that script now passes, as with the old code.

**Remains.** With three servers it stalls in 4 of 5 runs, with the old code and the new alike. No merge is then due: the 22 MiB of the dropped table cannot be freed, and the rest of the space is too little to end `full`.
That case has no test.

**A wrong guess** was that the missing reservation of relocations mattered. Adding it gained nothing.

**Fix.** `MustYieldToRelocations`. Large inputs have files of their own, so their merge does free space, and stays allowed.

**Cost.** On a low disk, small tablets keep their overwritten rows and their segments until relocations have caught up. A server that is stuck already, with no writable byte, still needs free space.

**Not tried.** A part of the reserve for relocation alone gives flushes less. Holes in files would change what a crash recovers from.

**Tests.** `OverwriteSpaceTest.RowsOn57PercentOfTheDiskStayWritable`, `TabletStoreTest.LowDiskMergesASmallTabletIfNoSparseFileCanBeRelocated`.

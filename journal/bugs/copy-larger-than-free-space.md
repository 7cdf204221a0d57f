# A copy that was larger than the free space was repeated without end

**Found** by a model that tested storage and wrote none of the code. A server with two tablets of 170 MB on a disk of 500 MiB
lagged after a restart. In 60 s it started 154 copies, downloaded 12.5 GB, and became `full` 77 times.

**Cause.** A download never compared its size with the free space. Its failure freed the space, and the next attempt
followed within 500 ms.

**Fix.** A download starts only if it fits in the writable space together with what the running downloads still need.
Otherwise, or if the disk fills up meanwhile, each of its tablets is tried again after about 5 s. The delays have jitter, so
a small tablet does not stay in a batch with a large one. The same case now downloads nothing, and the disk is never `full`.

**Test.** `CopyTest.CopyThatExceedsTheFreeSpaceWaitsWithoutFillingTheDisk`.

**Cost.** A copy starts up to 8 s after space has been freed.

**Remaining.** Without a spare server, the replica lags until space is freed, although the copy would fit without its stale
files. Deleting those first needs a durable state for a voter without data, and proof that a healthy majority has the
data. It was not attempted.

**The reason.** `repair_blocked_reason` asked for another server, because the planner considered only the space of possible
targets. It now names the disk space if the server of a voter whose copy fails has no room for the tablet
(`FailedCopyTest.BlockedRepairNamesTheDiskSpaceOnlyIfTheCopyDoesNotFit`). `storage/in_place_copy_never_fits` was
the expected failure for the lag itself.

**A second reading.** A replica with lost extents already is such a durable state, so the stale files could be deleted with little code.
That was rejected on paper. No proof of a healthy majority lasts for the length of a copy, and after the loss of both other replicas
those files are the only input of `nyala cluster recover`. A lag is the smaller harm.

**Built after all.** That lag has no end, so the tablet stays at two current replicas for good, which is the larger risk. The same trade had meanwhile been
made for [the files of a damaged log](retained-files-block-their-copies.md), and its survey is reused. After 20 s of refusals, a server whose copy would
fit without the stale extents asks the others. With a leader and a majority of intact voters elsewhere, it stores a checkpoint whose extents name no file,
and so is a replica with missing files until the copy ends. Extents without a file no longer count as referenced bytes, which had hidden the garbage in
shared files. `CopyInPlaceTest` covers it and both refusals.

**Its cost.** If both other replicas are lost for good during that copy, a forced recovery has no old rows to start from.

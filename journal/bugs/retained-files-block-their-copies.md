# The files of damaged replicas left no space for their copies

Found by an independent model tester. About 31 KB of log damage destroyed the checkpoints of 32 replicas on a disk that was two thirds used. The copies
filled the disk within 2 s, and after 75 s half of the tablets still lacked their replica. Unreadable blocks with one entry of each tablet did the same.

**Cause.** The server kept the files that lost records might name until every damaged replica had recovered, or the cluster was healthy. Both needed the
copies, and those needed the space of these files.

**Fix.** While its disk is low or full, the server asks the others for their replicas every 5 s. It deletes the files once each damaged tablet has an
intact leader, and a majority of at least two voters on other servers that are not corrupt and have the last entry that it had.

| Option | Why not |
|---|---|
| Release each replica's files when its copy is durable | A lost checkpoint is the only record of which files are its own. |
| Release them when each tablet has a leader | That leader may be corrupt, or the only other replica. |
| Let the masters confirm it | They do not know the replicas' last entries, and it would change the protocol. |

**Cost.** One status request to each known server every 5 s, only while both conditions last. One tablet without such a majority, as with one
replica, still keeps all of the files.

**Test.** `SalvageRecoveryTest.FullDiskReleasesOrphanedFilesOnceTheOtherReplicasAreIntact`.

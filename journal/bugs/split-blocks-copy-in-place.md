# A split defeats the copy in the space of stale files

**Open.** A full disk and an endless repair, without lost data or a wrong answer.

**Found by** an independent model tester, who tested [that copy](copy-larger-than-free-space.md).

**How it showed.** Three machines held one tablet of 97 MiB. One server was down during overwrites and a split, and returned with 45 MiB free beside its stale replica.
It downloaded 49 MiB of children and became `full`, and nothing changed in the next 2 minutes. One or two tablets stayed under-replicated, and the peers kept
the parent's rows too. Without the split, the cluster was healthy after 31 s.

**Cause.**

1. After `kLocalCreationTimeout`, the children are copied while the parent's copy still waits for space. `CheckDiskSpace` accepts a download after which the disk is `full`.
2. A `full` server starts no download, so no refusal reaches `StaleExtentRemover`, and the stale parent stays.
3. `ParentReleaser::NeedsParentRows` keeps the parent's rows until every child has all of its replicas.

| Possible fix, none of them tried | Risk |
|---|---|
| Copy no child while its parent's copy waits for space on that server | The server does not know the parent of a child that it lacks. A child also waits for good if the parent's copy never fits. |
| Let `StaleExtentRemover` run on a `full` server | It deletes data in one more state, and must store a checkpoint there. The parent's copy may still not fit beside the children. |
| Refuse a download after which the disk is `full` | A copy that a tablet's majority needs may be refused, and a smaller child still takes the parent's space. |

**Test.** `SplitCopySpaceTest.KnownIssueCopyOfAChildFillsTheDiskBesideTheStaleParent` is the expected failure. It also shows that more space ends the state.
The control is `CopyOfAnUnsplitTabletReplacesTheStaleFiles`.

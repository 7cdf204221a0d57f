# A transient read error during a join lost rows

**Found by** a model that reviewed the [join of damaged survivors](damaged-survivors-are-deleted.md) and wrote none of it.

**Symptom.** Two survivors had checksum mismatches in different rows, and one of them gave `EIO` for 2 s during
`nyala cluster recover`. The tablet was rebuilt with unreadable rows. If the error was on the copied survivor, its
retained copy held only zeros, and the masters deleted the original.

**Cause.** The source of a copy counted the 30 s of a read error from the time at which its replica became corrupt, for any
reason. The joining server did not wait at all, since a read error and a checksum mismatch both give `DataLoss`.

**Fix.** The 30 s begin at the first read error of a copy or a join. Until they end, the copy fails, and a join that fails
after a read error refuses the recovery.

**Tests.** `DamagedSurvivorTest.JoinOutlastsATransientReadError*`. `SurvivorWhosePersistentReadErrorOverlapsIsRetained` shows
that the refusals end.

**Cost.** Each survivor with a bad sector or a missing file can delay the recovery by 30 s.

## A second transient error

**Found by** a model that read this fix.

**Symptom.** A read error of 5 s refused the recovery. A minute later, another one counted as damage at once, with the same loss.

**Cause.** Nothing cancelled the 30 s when the error ended.

**Fix.** The replica repeats the failed read every second of those 30, in the same cache mode, and a success cancels them.

**Tests.** `DamagedSurvivorTest.JoinOutlastsTwoTransientReadErrors*`.

**Cost.** A disk on which every copy meets some error, of which none lasts, keeps refusing the recovery. Stopping that server and naming it ends that.

**Still open.** The time is kept per replica. After one error has lasted 30 s, any other error of that replica counts as damage at once
(`KnownIssueTransientReadErrorBesideAPersistentOneDefeatsAJoin`). A time per block was rejected on paper: a copy ends at its first
error, so each bad sector would cost another 30 s, and a missing file that much per chunk.

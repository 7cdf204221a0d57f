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

## A transient error after a persistent one

**Found by** the author of the second fix, a model, which left an expected failure.

**Symptom.** A survivor gave `EIO` for 40 s, kept one bad block, and then failed all reads for 3 s during the repeated command. The
tablet was rebuilt with unreadable rows, also on real processes with an `LD_PRELOAD` library.

**Cause.** The 30 s were kept per replica, and nothing ended them once they had passed.

**Fix.** The first read error starts a scan of all extents of the replica, which lists the unreadable blocks. Those are read again
every second, and one success removes a block. After 30 s, a copy or a join may replace the remaining ones, and no others, by zeros. Any
other error starts a new scan. The reads continue, at a thirtieth of the error's age and at least every 10 minutes, so that an outage that
has ended does not excuse the next.

**Rejected design.** A time per block that begins at the copy's error: a copy ends at its first error, so each bad sector would cost another 30 s.

**Tests.** `DamagedSurvivorTest.JoinOutlastsAReadErrorBesideAPersistentOne*` and `JoinOutlastsAReadErrorAfterALongOne*`.
`UnreadableBlocksOfASurvivorShareOneTimeout` guards against the rejected design.

**Cost.** A corrupt replica whose copy or join has a read error is read once more, and its bad blocks repeatedly. An error in a downloaded
copy never counts as damage, because each repetition downloads a new one. A first script put a bad block into every new file, and so was
refused without end. The refusal now names the way out.

**Later.** [A redesign of the recovery](../decisions/recovery-retains-candidates.md) replaced this mechanism and its tests, and closed what was open here.

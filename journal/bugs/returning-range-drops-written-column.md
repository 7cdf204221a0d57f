# A repeated recovery of the masters dropped a column that had been written since

**Found** by the model that fixed `omitted-range-shares-schema-version.md`, as the case which that fix left open.

**Symptom.** An unfinished drop of a column had reached only a range that the first recovery omitted. The table kept the column,
and clients wrote it. The repetition brought the range back, and dropped the column everywhere.

**Cause.** `AdoptSchema` took the newest schema of any replica. That is right in a first recovery, where it completes a
committed alteration, and the two cases leave the same schemas in the tablets.

**Fix.** The unknown tablet IDs of an earlier recovery tell them apart. They come from the copy, and from the tablet servers,
because the copy may precede that recovery. A schema that only omitted tablets have is not adopted if it drops a column, and
another range has rows or lacks a majority. The range then stays out, and the command names the column.

**Rejected.**

- Refusing every drop that only unlisted ranges have. It needs no evidence, but a first recovery during a drop would then hide
  acknowledged rows.
- Refusing the drop also if no other range can have rows. If all other ranges were dropped, no table would remain in which to
  drop the column.
- Giving the column back to the range. Compaction may have removed its cells, and it need not have a default.

**Wrong guess.** The tests first stopped the other ranges' servers during the drop. Without the omitted server they then lacked
witnesses, and took no write. A short partition delivered the alteration when it healed.

**Tests.** The first four of `LostColumnDropTest`; the three that had been written before the fix failed without it.
`OmittedRangeTest.FirstRecoveryCompletesAnUnfinishedDropOfAColumn` and `ReturningRangeBringsTheColumnThatItAdded` check what must not change.

**Cost.** A new field of `DescribeTabletsResponse`, which 0.3.0 ignores. The range's rows stay unreadable until the operator drops
the column and repeats the recovery.

**Open.** In both cases the drop was requested, and had timed out.

- Nothing records the omission if the copy precedes the first recovery, the range's servers never reached its masters, and all
  other servers have restarted without masters. Servers of 0.3.0 report neither these IDs nor a tablet's schema version.
  `LostColumnDropTest.KnownIssueDropTakesEffectIfNothingRecordsTheOmission` is the expected failure.
- A silent tablet of a known range cannot stay out, so its drop takes effect when it returns. Refusing the table's writes until then
  would let one silent tablet stop all others. `KnownIssueSilentTabletOfAKnownRangeDropsAColumnThatWasWrittenSince` is the expected failure.

**Superseded** by `master-recovery-needs-every-server.md`, which removes the open cases and replaces the tests.

# A forced recovery applied replaced entries, and printed a false time

**Found by** a model that tested durability and wrote none of the code (`durability/forced_recovery_applies_replaced_entries`).
A model that tested the operator's tools found the false time without damage (`recover_prints_late_loss_time`).

**Symptom.** A deposed leader's log lost the two records that had replaced its uncommitted entries. The recovery applied the
replaced ones, and lacked a write from before the time that it printed.

**Cause.** For a forced recovery, any entry with the next index was attached after a gap, whatever its term. The printed time was
that of the last entry. That was false even without damage: a deposed leader can log an entry after its successor has
acknowledged a write.

**Fix.** Both kinds of salvage now attach only proven entries. If an intact record of a later term shows that uncommitted entries
were replaced, they are removed: from the term's start if that is known, and otherwise from the commit index. The printed time
is that of the last entry known to be committed. Timestamps rise along the committed log, so every lost write is later.
`master recover` prints its time by the same rule.

**Tests.** `SalvageRecoveryTest.RecoveryAppliesNoEntryThatALostRecordReplaced`, `EntryPoolTest.EntriesThatLostRecordsReplacedAreRemoved`
and `HostTest.ForcedRecoveryKeepsTheSurvivorsLogAndFencesTheOldMembers`, which had expected the time of an uncommitted entry.

**Cost.** The time is often one write earlier than necessary. The entries after a lost one are not applied unless another disk has
it. If no intact record shows whether an uncommitted entry was replaced, it is kept, since it may have been acknowledged.

**Review.** A model that tested this fix and wrote none of the code destroyed the hard state record of an election in a log of
release 0.3.0 (`recovery_of_old_log_stops_at_election`). Such a log has no `TermStart`, so the no-op had no proven predecessor, and
the recovery left out all later entries, which 0.3.0 had recovered. The salvage now knows two more proofs: the no-op's term directly
follows that of a committed entry, or the replica is its group's only member. The test is
`LogSalvageTest.NoOpWithoutATermStartContinuesTheLogIfItsPredecessorIsProven`.

A replicated log without a `TermStart` still ends at such damage if the no-op's term is two or more above that of the last entry known
to be committed, unless another disk has the entries. Attaching that no-op without proof was rejected: lost records may have replaced its
predecessors, and the later commit indexes would make the printed time false again.

# A forced recovery lost rows of which an intact record existed

**Found by** a model that tested durability and wrote none of the code (`durability/forced_recovery_ignores_intact_entries`).

**Symptom.** One log lost the record of row 110, and the other that of row 120. The recovery gave 120 of 200 rows.

**Cause.** It took the longest prefix of one log, and ignored both the entries after a gap and `damaged-log-*`.

**Fix.** A salvage keeps the entries that it cannot attach in an `EntryPool`. The survivor asks every member with a damaged log, and every
successor of a lost one, for the entries in its quarantined and damaged logs. It then takes the most recent log that they prove,
by Raft's log matching: a command follows an entry of its own term, and a term's first entry follows the one that its
`TermStart` record names. The survivor may be quarantined or running.

The first version asked all members, so a blocked link between two intact survivors stopped the recovery. Two existing tests
showed that.

**Tests.** `EntryPoolTest`, `SalvageRecoveryTest.QuarantinedSurvivorGetsItsLostEntryFromAnotherDamagedLog` and
`RunningSurvivorGetsTheEntriesAfterAGap`.

**Cost.** A recovery reads those logs once more for each survivor and each 64 MiB of entries, and is refused while a source fails.

**What remains.** The replicas do not exchange such entries by themselves: the operator still forces the recovery. Damage after the
last summary still quarantines the whole server (`--last-second`), although the recovery then loses nothing. The lost records may
be any tablet's vote or a witness record, and only a second copy of each record's identifier could tell.

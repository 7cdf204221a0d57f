# An alteration expired a snapshot within `history_retention`

**Finder.** A model that checked recorded histories and wrote none of the code.

**Symptom.** A false `SnapshotExpired`, in two cases:

1. A column was renamed after the snapshot, a scan moved the timestamps 9.5 s ahead, and another alteration followed. The
   snapshot expired at an age of 4 s, with a retention of 12 s.
2. Three alterations renamed 700 columns each. The snapshot expired at once.

**Cause.** The catalog keeps former column names, so that a scan can detect [a reused one](../decisions/reused-names.md). When it
forgets a name, it refuses all earlier snapshots. It measured the name's age by the alteration's timestamp, which can be
ahead of the wall clock, and it keeps at most 2,000 names.

**Fix of case 1.** A name stays one minute longer than the retention, as rows do. The state machine cannot use the wall
clock, because all masters must compute the same catalog. The cost is that minute of a few names in the table's record.
A master of 0.3.0 forgets a name a minute earlier, and then refuses those snapshots, so neither gives wrong rows.
Test: `TimestampAheadOfTheClockExpiresNoSnapshot`.

**Case 2 is open.** Every lookup of the table sends all of its former names, so their number needs a bound, and without a
name only a refusal is right. A scan of columns that have never been renamed could be allowed, if the catalog kept the
time at which each column got its name. That needs a new field, and was not built.
`catalog/many_renames_expire_snapshot` is the expected failure.

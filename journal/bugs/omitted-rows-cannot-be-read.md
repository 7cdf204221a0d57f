# The rows of a range that a recovery of the masters had omitted could not be read

**Found** by a model that reviewed the fixes of the recoveries and wrote none of the code.

**Symptom.** If a range that was added for the same keys had got rows, a repeated recovery only counted the omitted tablets
among those that "were dropped or form no complete range". It named neither the table nor a way to the rows.

**Change.** The command names each table with intact, omitted tablets that have rows, and the steps: export and drop the
overlapping range, and repeat the recovery. `RepeatedRecoveryTest.OmittedRangeReturnsOnceTheOverlappingRangeIsDropped` follows
them. Both ranges can have a row for one key, so only the operator can merge them.

**Designed and rejected, not built.**

- A table of its own for the omitted range. Its tablets store the old table ID, so a later recovery from an older copy would
  give the original table the schema of the new one, and so drop columns.
- Empty tablets for the missing buckets of an incomplete range. A server that joined after the copy can be silent without
  anybody knowing of it, and scans would then omit its rows without an error.

**Open.** A range that is newer than the copy, and has lost every replica of one bucket for good, never returns.
`MasterRecoveryTest.NewRangeWithALostBucketKeepsItsOtherBuckets` is the expected failure.

**Superseded** by `master-recovery-needs-every-server.md`, which removes the open cases and replaces the tests.

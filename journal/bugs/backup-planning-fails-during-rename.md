# A backup failed if a column was renamed or dropped while it was planned

**Found** once by a model that tested the system and wrote none of the code, and reproduced by the model that fixed it.

**Symptom.** Beside 44 renames of a column per second, 4 of 27 runs of `nyala backup create` failed with `there is no column`.
Beside 23 exchanges of two names per second, 12 of 29 failed with `the name 'a' has passed to another column`.

**Cause.** The checksum's query names every column. The planning of a table was repeated if its definition had changed, but only
after it had succeeded. And a name that had passed to another column since the snapshot was refused, rightly, but no new snapshot was taken.

**Fix.** A table is also planned again after `InvalidArgument`, if its definition has changed. A reused name of a column or table
starts the planning again at a new snapshot, as a replaced range does.

**Test.** All four cases of `test_columns_that_are_altered_during_the_planning_are_backed_up` fail without it. Beside 33 and 64 renames
per second, all of 39 backups succeeded and restored their rows; the slowest took 8.4 s.

**Limit.** The planning takes at most six snapshots. Beside 20 exchanges per second, 2 of 27 runs used them up, and failed without
leaving a plan.

**Cost.** None without such an alteration.

# A rename that timed out took a name from another table's handles, and gave it to no table

**Found** as the cost of the fix in `waiting-rename-stops-rolling-ranges.md`.

**Cause.** The rename of a table with rolling ranges began only after the reassignment of the name, since an operation that
waited in `CREATING` stopped the additions. A call that timed out in between left only the reassignment.

**Fix.** An operation without new tablets can be suspended in `CREATING` too. So the rename is in the catalog before the
reassignment, and completes without its caller, as in other tables.

**Test.** `RollingTableRenameTest.RenameThatTimesOutCompletes` fails without it.

**Cost.** While the rename waits, its table takes no other DDL, and its ranges do not expire.

**Open.** A rename that also adds a range keeps the old order: the IDs of its unpublished tablets would be below those of the
suspending addition, which takes such tablets for visible ones. `RenameThatAlsoAddsARangeAndTimesOutCompletes` is the expected
failure.

Later DDL still waits for an alteration that lacks a tablet's majority. Only an addition can suspend an operation, because the
suspended target takes over nothing but ranges. A second alteration would also break the recovery's assumption that at most
one is unfinished. `RollingRangesTest.AlterationThatLacksAMajorityDelaysNoLaterDdl` is the expected failure.

# A transient read error on the source defeated the join of a forced recovery

Found by a review of the tests, one of which asserted it. Two survivors had damage in different rows, and the source gave read errors for 20 s where
the other was damaged. The tablet was rebuilt with its damage, and those rows returned only by an export.

**Cause.** The join retried its downloads for 30 s, but read the source once, with zeros for unreadable blocks.

**Fix.** A merge that fails after such a block is repeated every second, within the same 30 s.

**Cost.** A permanent read error on the source delays a failing join by up to 30 s, in which it reads and merges the tablet repeatedly.

**Not fixed.** Errors that last longer still leave the damage, and a retained replica is no candidate of a later recovery. Both need an export.

**Test.** `DamagedSurvivorTest.JoinOutlastsATransientReadErrorOnTheSource`.

# A range addition without servers blocked all DDL of its table

Found by a model that tested faults and wrote none of the code, with `stuck_range_addition_blocks_drop`.

**Symptom.** One of three servers died, and `alter(add_ranges=)` began before the masters had noticed. Every later drop timed out.

**Cause.** `CREATING` waits for enough servers, and an operation could only be rolled forward.

**Fix.** Nothing is visible in that stage, so the alteration is refused as a whole, with the error that it would have got 2 s later.
If a forced recovery has asked it to send the schema again, an operation for that remains. It needs feature level 3.

**Test.** `DdlTest.AlterationThatLacksServersForItsNewRangeHasNoEffectAndBlocksNoDrop`.

**Cost.** Such an alteration fails, where it used to succeed when the server returned.

**Review.** A model that reviewed this fix and wrote none of the code found `recovery_applies_refused_alteration` and
`refused_rename_disables_handles`. "Nothing is visible" was wrong. A leftover replica of the new range has the refused schema,
which `master recover` adopts, so a refused `drop_columns` lost its column. And a refused rename had already taken the name
from another table's handles. Only an alteration that keeps the schema and the name is now refused. The others wait for the
servers, as before, and later DDL waits behind them. The first test expected the harmful refusal, so its combined request
moved to `DdlTest.AlterationOfColumnsOrOfTheNameWaitsForTheServersOfItsNewRange`.

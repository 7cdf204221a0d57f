# Any stopped server made short rolling ranges reject current rows

**Found** by a model that tested the core and wrote none of the code. With ranges of 1 s, a third of the inserts had no range.

**Cause.** Each drop of a range waited 1 s if any server was not live, and the table's next range waited behind it.

**Fix.** A committed write has reached a majority, so the wait matters only if the silent servers can be one: they are a
majority of some tablet, or one of their tablets has no live leader to report its members.
`DdlTest.DropOfARangeWaitsForSilentServersOnlyIfTheyAreAMajority` fails without it. It has no cost.

For the case that some tablet is unavailable, see `unavailable-tablet-delays-rolling-ranges.md`.

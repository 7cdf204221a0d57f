# An isolated leader master heard from some servers only after 15 s

Found when other fixes moved the timing of `PartialPartitionTest.CancellationOfAScanReachesServersWithoutADirectLink`.

**Cause.** A tablet server drew its relay from two masters and eight members of its tablets. All of those members were cut off too.

**Fix.** The second attempt, and every fourth after it, takes a master. That test fails without it.

**Cost.** While a master is dead, the others get about twice as many probes for it.

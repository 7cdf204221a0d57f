# Short stalls demoted servers among noisy ones

**Found by** `StallReactionTest.LongStallAmongStallingServersMovesNoIdleTablet`, after unrelated changes had shifted its schedule. It then
failed with 10 of 12 seeds, so it had passed by chance.

**Why it matters.** On 300 noisy machines, 84 demotions in 170 s came with 109,000 elections, 99% of them transfers. That is the 667
leaderships of each demoted server, moved away and back. So demotions, and not the balancer, cause those elections.

**Cause.** Where several servers stall, a stall counts for as little as a fifth. But only a gap of 60 ms between two samples counted as a stall.
A stall of 50 ms so weighed more than one of 200 ms, and the frequent short ones filled the bucket.

**Fix.** A slow sample that follows a normal one is a stall too. A lasting delay gives slow samples in a row.

**Result.** None of 16 seeds demotes a server. One still exceeds the test's bound on elections, with 40 against 37. It was not measured on real machines.

**Cost.** Among noisy machines, a lasting delay takes one more sample, about 20 ms, to demote its server. Nothing changes in a quiet cluster.

**Not built.** A demoted server could keep its idle tablets for some seconds, which were nine in ten of that run. The first request to each
would then wait for an election.

**Test.** `OutlierDetectorTest.StallWeightAppliesToShortStallsButNotToALastingDelay`.

# One stall lengthens election timeouts for seconds

**Found by** the simulator, under the stalls of [noisy machines](../decisions/noisy-machines.md).

**How it showed.** A tablet had lost one replica. The other two stalled for 250 and 313 ms, one after the other, and a write took 1,780 ms.

**Cause.** An election timeout includes five times the longest log sync of the last 5 s, so that a slow disk does not restart elections for ever.
A stall of the process counts as part of the sync that it interrupts. The stalled leader had the longest log, was degraded, and had stepped
down, so only its own timeout could start the election.

**Fix.** `SharedLog::GetPeakSyncLatency()` takes the shorter of each two successive syncs. A slow disk has many slow syncs, and a stall only one.

**Test.** `StallReactionTest.StallDuringASyncDoesNotLengthenTheElectionTimeout`: 1,599 ms before, 253 ms after.

**Cost.** A single slow sync no longer postpones a retry. That retry is a pre-vote, which waits for the candidate's sync.

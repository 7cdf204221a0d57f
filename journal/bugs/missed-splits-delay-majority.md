# A server that had missed splits gave the children a majority slowly

**Found by** an independent model tester, with `missed_splits_delay_majority`.

**Symptom.** A server missed 199 successive splits, and returned after a second one had failed. The tablets became available one after another, 0.4 s apart.

**Cause.** The server creates a child only after it has caught up on the parent, so each level needs an election. The survivor had sent
its pre-votes for all levels when the server returned, and those had found no replica. A new replica announces itself, but only a leader
reacted to that. So every level waited for an election timeout.

**Fix.** A pre-candidate repeats its pre-vote when a replica announces its creation. No rule of votes changes.

**What remains.** The levels still follow one another, each for about ten syncs.

**Test.** `SplitTest.ServerThatMissedSplitsAwaitsNoElectionTimeoutToFormAMajority` took 14.7 simulated seconds for 39 splits without the fix, against a limit of 4.

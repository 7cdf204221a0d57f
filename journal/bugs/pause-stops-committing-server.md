# A pause stopped a server that was committing

Reproduction: `pause_stops_committing_server`. **Found by** a model that tested consensus and wrote none of the code.

**How it showed.** Three of six tablet servers died, and tablets on the other three went on. After a pause of 4 s, one of
those never served again.

**Cause.** A resumed process waited for a position quorum of its witnesses, although a large quorum needs none.

**Fix.** It serves again after 5 s. Its position and its boot checks stay frozen until the witnesses answer, so it counts
only in large quorums, which tolerate one voter that has forgotten. That became safe once reads needed the same quorums.
A delay of 0.5 s would do for that argument, but three paused servers that a recovery has named form a large quorum, so the
witnesses get a whole call timeout to refuse them.

**Test.** `RollbackTest.ServerWithoutAWitnessQuorumCommitsInLargeQuorumsAfterAPause`.

**Cost.** A sole voter that resumes from an old memory image, and reaches no witness for 5 s, now serves that state.

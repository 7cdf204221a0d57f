# The first start after 0.2.0 waits for every peer (open)

Reproduction: `upgrade_from_0_2_waits_for_every_peer`. **Found by** a model that tested the operator's tools and wrote none of the code.

**How it shows.** One of five tablet servers does not return in the upgrade. No tablet serves, and no repair starts. A restart of
the others with `--lost-witnesses` ends it, with all rows.

**Cause.** A disk that names no witnesses [waits for all voters](rollback-of-machine-loses-writes.md).

**Why it stays.** The server may have been upgraded earlier, have committed a write with only the missing peer, and then have got
its disk of 0.2.0 back. That disk names no servers that must know of this, so it cannot tell the two cases apart. Without the
wait, such a rollback lost writes.

**Tests.** `RollbackTest.KnownIssueIntactDiskThatNamesNoWitnessesWaitsForAllVoters` is the expected failure, and
`DiskThatNamesNoWitnessesWaitsForAllVoters` has the rollback.

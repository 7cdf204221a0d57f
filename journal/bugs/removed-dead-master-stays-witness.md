# A dead master stayed a witness after its removal (fixed for masters, open for tablet servers)

Reproduction: `removed_dead_master_stays_witness`. **Found by** a model that tested the operator's tools and wrote none of the code.

**How it showed.** One of three machines died and was replaced, and the cluster was "Healthy". A second machine stopped within
a minute of the death, and the two live masters answered no catalog read.

**Cause.** Only a master's own answer said that it was removed, and a dead one gives none. A silent third witness stays for
`kShrinkDelay`, so each master had the dead, the old and the new one, and needed both live ones.

**Fix.** A master skips that delay for a silent master that is no longer its peer. No quorum changes, so the Spin model does
not either. The removed master does not count as lost, the list is the one that was chosen a minute later before, and the change
still needs quorums of the old and the new witnesses.

**Tests.** `MasterWitnessTest.MastersTolerateAFailureAfterADeadOneIsReplaced` fails without the fix.
`DeadMasterStaysTheThirdWitnessUnlessItIsRemoved` checks that the delay otherwise remains. 500 simulator seeds pass, but say
little about the new case: all 150 that were compared have the same trace as without the fix.

**Cost.** A start needs both of two witnesses, as always with three machines, up to a minute earlier.

**What remains.** A tablet server with fewer than three live witnesses keeps a removed, dead master for the minute, if that was
its witness. `KnownIssueTabletServerKeepsARemovedDeadMasterAsItsThirdWitness` is the expected failure. The masters could send
removed IDs with those of draining servers. That was not tried: a master that has joined or restarted since the removal would not
know them, and each heartbeat response replaces the list.

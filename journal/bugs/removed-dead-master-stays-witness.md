# A dead master stayed a witness after its removal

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

**Tablet servers** kept such a master for the minute too. Masters cannot list removed IDs, since one that has joined or restarted does not
know them. But each heartbeat response lists the present masters, so a tablet server that has a silent witness now treats any other master
among its witnesses as draining. It takes that list, the draining servers and its own mode only from masters with the latest configuration: one that
was down at its removal answers from an outdated catalog. That last part was only read, and has no test.
`TabletServerDropsADeadMasterAsItsThirdWitnessOnceItIsRemoved` was the expected failure.

# Removed masters stayed witnesses

Reproduction: `removed_masters_stay_witnesses`. **Found by** a model that tested the catalog and wrote none of the code.

**How it showed.** After all three masters were replaced and stopped, the cluster was "Healthy", but survived no failure.

**Cause.** Nothing told a server that its witness had left the masters, so three of five were stopped at once.

**Fix.** A master without a catalog replica answers with `is_leaving`. It keeps witnessing, is replaced like a draining
server, and is not chosen. A removal is reported as complete 5 s after its commit, which covers the repetition of a position
and one probe. Counting a removed master as lost would have weakened the boot quorum.

**Test.** `MasterWitnessTest.RemovedMasterIsNoWitnessWhenItsRemovalReturns`.

**Cost.** `nyala master remove` takes 5 s longer.

**What remains.** The 5 s are not a confirmation. A server that is down or cut off while all masters are replaced still names
the old ones, and needs `--lost-witnesses` if they are three of its five.

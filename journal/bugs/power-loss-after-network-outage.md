# No recovery from a power loss after a long network outage

Reproduction: `power_loss_after_network_outage`. **Found by** a model that tested consensus and wrote none of the code.

**How it showed.** The network failed 68 s before the power. With one master gone, the other two never started.

**Cause.** After 60 s, a server that reached nobody began a change to two silent witnesses. It could not complete, but
the next boot needed both of them besides the old quorum.

**Fix.** A change begins only if a position quorum of the last completed list has answered the probe, or a witness is lost.
Confirming such a disk by its previous witnesses alone would be simpler, but a model that reviewed the rule found a lost
write with Spin.

**Test.** `RollbackTest.ServersRecoverFromAPowerLossThatFollowsALongNetworkOutage`. **Cost.** None.

**What remains.** If servers stop one by one, seconds apart, the last three shrink their lists to each other after 60 s. They
then have the limits of three machines.

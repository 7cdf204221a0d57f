# A server that is down while the masters are replaced keeps them as witnesses

**Found by** a model that tested the operator's tools and wrote none of the code.

**How it shows.** One of three tablet servers is down while all three masters are replaced and stopped. It starts again,
but the next failure of another tablet server stops writes. `nyala cluster check` fails before that, and names the remedy.

**Cause.** The old masters are three of its five witnesses, and a change of witnesses needs three of them.

**Options.**

- Counting removed masters as lost weakens the quorum: they may be the only ones that can expose a restored disk.
- Refusing a second removal during one outage also needs a durable record, and refuses too early: with five witnesses, two may leave.
- Refusing whenever a tablet server is down would block the removal of a dead machine that ran both roles.
- An exact refusal needs each server's witnesses in the catalog. That is the fix below.
- Refusing only the removal of a master that runs avoids the dead machine, but not a dead tablet server: one of three cannot be
  drained, so it would block every such removal. The way around the refusal is to stop the master first, which causes this outage.
- Both witnesses of the server's role intersect every quorum that confirms a boot, so they could complete the change. But two
  witnesses would then hold a position instead of three. If one of them is rolled back with the server and the other is down,
  the remaining four accept the old disk. That is a weaker quorum.

## The same for a master

Another model that tested the operator's tools found it, with `down_master_keeps_removed_witnesses`. One of three masters is
down while the other two are replaced and stopped, and then never finishes its start. They are the pair of witnesses of its
own role, and every quorum needs one of them. The options above fail for the same reasons.

## Fix

From feature level 4, the leader stores the witnesses of each server that has a master among them. A large cluster's tablet servers have
none, and cost nothing. The removal of a running master applies the servers' own quorum rules to each silent server's list, and is refused
if the remaining witnesses are too few. The lists must be in the catalog, because the new masters never hear from that server.

A master that is down is always removed. Otherwise two dead masters could each prevent the other's removal. So stopping the masters
before their removal still causes the outage.

**Tests.** `MasterWitnessTest.RemovalThatWouldTakeTheWitnessQuorumOf*` fail without it. `ServerThatIsDeclaredLostPreventsNoRemoval` covers the advice.

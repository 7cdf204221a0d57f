# A live voter without its replica blocked a drop

**Found** by a model that tested the core and wrote none of the code. `cluster recover` advised a drop, which never ended.

**Cause.** Since [an earlier fix](alteration-skips-recoverable-tablet.md), a change waits while a repeated recovery could
rebuild the tablet from a remaining voter. That included a voter whose log damage had destroyed the replica.

**Fix.** Only a voter that reports the replica counts. `LostMemberTest.TabletWhoseRemainingVoterLacksItsReplicaCanBeDropped`
fails without it. It has no cost.

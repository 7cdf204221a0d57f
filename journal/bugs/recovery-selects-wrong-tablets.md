# A recovery of the masters selected the wrong tablets, and the others kept serving

Found by models that tested the catalog and durability and wrote none of the code, with
`recovery_revives_dropped_range`, `recovery_orphans_serving_tablets` and `recovery_revives_range_of_replaced_servers`.

**Symptom.** One server that had been down during a drop revived the range or table, which then hung for good and
displaced the range that had replaced it. After an unfinished replacement, the empty new tablets were selected, and
the old ones acknowledged writes that no new client could read.

**Cause.** Any one replica counted as a tablet, the higher ID always won, and nothing told a server that its tablet
was left out.

**Fix.** `SelectRanges` weighs the evidence.

- A tablet is deleted if a majority of its voters answered without it, and the silent servers are too few to hold
  it. The second condition is new: a tablet that had moved to a silent server used to count as dropped. If no server
  has a replica, one such voter is enough, since the others may have been replaced. The first version lacked that.
- In doubt the tablet stays, and the command says so. Once all servers are live or declared lost, a drop no longer
  waits for the seal of such a tablet.
- A tablet with rows was visible, so it precedes an empty one. IDs separate the generations of a range.
- Heartbeat responses carry the IDs that the catalog does not know, and those tablets answer `TABLET_DROPPED`.
  They also start the first elections that the lost masters owed.

**Rejected.** Sealing what is left out is durable, but a seal is the proof for deletion: the repetition of a recovery
that had missed a server would have deleted the rows that it was meant to find.

**Tests.** `ThreeServerRecoveryTest.*`, `MasterRecoveryTest.StaleReplicaDoesNotDisplaceTheRangeThatReplacedIt`,
`IncompleteRangeStopsServingUntilALaterRecoveryFindsAllOfIt`, `TabletThatMovedToASilentServerIsKept`,
`DroppedTableThatWasKeptInDoubtCanBeDropped`, `CatalogReconciliationTest.GenerationsOfARangeAreNotMixed`.

**Cost.** Each access to a tablet searches the unknown IDs, which are empty without a recovery. The stale replicas of a
dropped tablet keep their space. A server learns the IDs from a master and does not store them, so one that has
reached no master since the recovery, or since its start, still serves such a tablet.

**Review.** Found by a model that reviewed the fixes of the recoveries and wrote none of the code, with 
`recovery_drops_table_on_silent_servers`. The rule that one voter without the replica is enough caused it: that voter had
been drained to a silent server that the copy did not know, and the other two were silent. A tablet now stays if a majority
of its voters is silent. A dropped tablet whose servers were retired gives the same evidence, and so stays in doubt too.
`CatalogReconciliationTest.TableWithASilentMajorityIsKeptThoughOneVoterLacksIt` shows it. A tablet still counts as dropped
if a majority has moved to unknown, silent servers. Keeping it for any silent voter would revive every dropped range
whenever one server is down.

**Superseded** by `master-recovery-needs-every-server.md`, which removes the open cases and replaces the tests.

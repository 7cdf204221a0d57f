# A standby lost its source when the source's masters were replaced

Found by an independent model tester, with `standby_loses_replaced_source_masters`.

**Symptom.** After `master add`, `master remove` and a restart of the replicator, no master of the source answered.

**Cause.** Each session used the addresses of `replication create`, which nothing changed.

**Fix.** The response to each increment of the standby's counter lists the source's masters, and the progress stores them.
Sessions use those and the operator's addresses. A repeated `replication create` replaces both.

**Tests.** `StandbyTest.StandbyLearnsTheMastersOfItsSource` and `RepeatedCreationReplacesTheAddressesOfTheSource`.
**Cost.** The addresses are in each report.

**The first fix was incomplete.** A client now chooses its cluster by a majority of its addresses, and the removed masters voted against the source.
The first script passed only because its new master still listed the removed one. A replicator knows its source's cluster ID, so one master with
that ID now suffices (`CoreOptions::known_cluster_id`).

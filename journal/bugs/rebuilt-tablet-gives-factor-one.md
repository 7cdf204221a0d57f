# A recovered table had replication factor 1

**Found** by a model that fixed the same mistake in the export of replicas, as a lead. A simulated run confirmed it.

**Symptom.** A table was created after the copy of the catalog, and `nyala cluster recover` had just rebuilt its tablet when the masters were lost. `nyala master recover`
gave it replication factor 1.

**Cause.** `InferReplicationFactor()` counted the members, and a forced recovery leaves one.

**Fix.** A tablet whose configuration follows a forced recovery counts as three members, unless the cluster has had fewer servers.

**Test.** `MasterRecoveryTest.TableWhoseOnlyTabletWasJustRebuiltKeepsThreeReplicas`.

**Cost.** Such a table with factor 1 gets 3. One with factor 5 may get 3, since the tablets do not store it.

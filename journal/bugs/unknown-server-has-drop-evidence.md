# The only evidence of a range's drop was on a server that the recovery did not know

Found by a model that reviewed the fixes to range drops and wrote none of the code, with `unknown_server_has_drop_evidence`.

**Symptom.** With one replica per tablet, a repeated scan after `master recover` gave 5 of 10 rows.

**Cause.** The recovery counts only the silent servers that the copy or a replica names.

**Fix.** It never takes the drops of such a table to be all recorded. With three replicas, it would take three unknown servers.

**Test.** `MasterRecoveryTest.SoleReplicaOfADroppedRangeMayBeOnAnUnknownServer`.
**Cost.** Such a table's scans from before the recovery fail if they cover keys outside its ranges, even if nothing was dropped.

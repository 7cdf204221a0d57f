# `master recover` founded a second group beside a running one

Found by a model that tested the operator's tools and wrote none of the code, with
`master_recover_ignores_running_majority`.

**Symptom.** A master that was started from a backup at a new address was recovered, and two catalogs took DDL.

**Cause.** The recovery looked for other masters only in its own `--masters`.

**Fix.** Each tablet server names the masters that accept its heartbeats, and the recovery checks those too.

**Test.** `CatalogRecoveryTest.MastersThatOnlyTheTabletServersKnowPreventARecovery`. **Cost.** None.

# A client that had opened a standby kept reading it after its damage

**Found** as the limit of [an earlier fix](unfinished-standby-answers-reads.md).

**Cause.** Only the description has the damage, and nothing made a client fetch it.

**Fix.** The command that marks the damage also raises the schema version, in the table and in the target of its operation. A survivor takes the catalog's schema as it is rebuilt, so it never serves the old version. The other tablets get
it in `ALTERING`, which after a recovery includes the operation's new tablets. `nyala master recover` does the same.

**A regression,** found by another model tester: `nyala master recover` raised the version of a copy's outdated schema above that of quarantined tablets, which could then not be rebuilt. It now leaves
a table alone that has a tablet without a majority. So a running client could still read such a standby, which [was narrowed later](client-reads-incomplete-standby.md).

**Test.** The get in `StandbyRecoveryTest::ExpectDamage()`.

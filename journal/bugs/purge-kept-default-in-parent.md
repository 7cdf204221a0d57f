# A purge left a dropped column's default in the parent of a split

**Found by** an independent model tester.

**Symptom.** Add a column with a default, split, drop the column, purge: the default remained in the log of each tablet server.

**Cause.** A released parent stays for 10 minutes, and gets no alterations. The purge's own checkpoint wrote its schema again.

**Fix.** The master sends the table's schema with the purge. A released parent with an earlier one takes it, and is purged only after its
next snapshot. It costs the schema's bytes in each poll.

**A second cause.** The test still failed with that fix. A release of the log first writes each schema that any checkpoint in the log refers
to, also a checkpoint that it is about to release. So a default survived one purge without any split, if a checkpoint had had it. An erasure
now releases the log a second time if an unused schema may remain, which costs another checkpoint of each replica.

**Rejected.** Removing the defaults from the parent's schema. `nyala master recover` takes the highest schema of any replica, so it could
have adopted one that the table never had.

**Test.** `PurgeTest.ErasesADroppedDefaultFromTheParentOfASplit`, and `PurgeTest.ErasesADroppedDefaultThatACheckpointHad`.

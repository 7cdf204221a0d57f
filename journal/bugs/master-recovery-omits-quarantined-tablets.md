# A recovery of the masters silently omits tablets that only quarantines have

**Found by** an independent model tester, in 4 of 16 random histories of recoveries.

**Symptom.** A table was created after the copy of the catalog, and all three servers of its tablet had quarantined their data. `nyala master recover` succeeded, and mentioned no such table.
The verdict then advised deleting the `discarded-*` directories, which had the only copies of its rows.

**Cause.** The evidence starts from the copy's tablets and the serving replicas. A quarantined replica only supports a tablet that one of those names.

**Fix.** The recovery has a finding with the IDs of all such tablets, and the advice to export them. The refusal for a range without one of its buckets and the verdict's advice name the export too.

**Not done.** Adopting them. A server reports the ID and configuration of a quarantined replica, but not its table, range or schema, and a tablet that was dropped after the copy looks the same.

**Test.** `CatalogReconciliationTest.NamesNewTabletsThatOnlyAQuarantineHas`.

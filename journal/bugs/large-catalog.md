# A catalog above 256 MiB could not be listed or copied

Found by a model that tested the catalog and wrote none of the code, with `large_catalog_cannot_be_copied`.

**Symptom.** With 68 tables of 3.8 MiB of defaults, `list_tables` and `master add` failed, the latter even after all tables were dropped.

**Cause.** The listing and the snapshot each travel in one frame, nothing bounded the catalog, and the records of drops kept whole schemas.

**Fix.** DDL that would take the tables' descriptions above 160 MiB is refused. The records keep the last 16 MiB of dropped schemas.
The limit alone was not enough: above about 120 MiB, encoding the listing made the master seem silent, and the client's retries
never ended. The listing now has pages of 8 MiB, and starts again if a name appears twice.

**Tests.** `CatalogTest.SizeIsLimitedAndDroppedTablesFreeIt`, `TableListingTest.*`.

**Cost.** The new limit. A listing of several pages is not a snapshot. A retry of a creation or alteration gets "it was dropped" if its table's schema has been cleared since.

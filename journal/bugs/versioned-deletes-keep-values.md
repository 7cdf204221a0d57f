# Deletes in a table with a version column kept the values

**Found by** a model that tested storage and wrote none of the code (`storage/versioned_deletes_keep_values`).

**Symptom.** After every row was deleted, 85 to 96 MB of 120 MB stayed.

**Cause.** Garbage was counted in rows. These tombstones stay, so even deleting everything only just reached the threshold.

**Fix.** Garbage is [measured in bytes](garbage-keeps-disk-full.md). That also covers large values that small ones replace.

**Test.** `TabletStoreTest.VersionedDeletesFreeTheValuesOfTheirRows`.

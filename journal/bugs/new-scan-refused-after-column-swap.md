# A new scan was refused as older than a finished alteration

Found by a model that tested the catalog and wrote none of the code, with `new_scan_refused_after_column_swap`.

**Symptom.** After a column's name was reused, `count_rows()` of keys outside all ranges failed with "the name has passed to another column".

**Cause.** Such a scan takes the client's observed timestamp. That included the alteration's publication, but not its later end, at which
the name's former meaning ends.

**Fix.** An alteration that ends a name raises `TableInfo.timestamp` to its end. Clients of every release observe that.

**Test.** `ReusedColumnNameTest.NewScanWithoutTabletsCanBeRepeated`. **Cost.** None.

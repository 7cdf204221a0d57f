# After a recovery of the masters, two alterations got one schema version

**Found** by a model that tested the operator's tools and wrote none of the code. A new column returned the values of a
column that the recovered catalog lacked.

**Cause.** The reconciliation trusted its schema if any tablet had a majority. That proves only finished alterations. An
unfinished one can be in the silent tablets alone, and the next alteration reused its version and column ID.

**Fix.** The schema is uncertain if any kept tablet lacks a majority. The existing `ALTERING` operation then keeps other
DDL out, and adopts a newer schema. `CatalogRecoveryTest.UnfinishedAlterationInASilentTabletKeepsItsSchemaVersion` fails without it.

**Cost.** Such a table takes no DDL, except rolling additions, until those servers return or are named as lost.

**Not examined.** An unfinished alteration that reached only a range that the recovery omits, and that a repeated recovery brings back.

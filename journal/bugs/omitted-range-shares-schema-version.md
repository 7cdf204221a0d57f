# An omitted range shared a schema version and a column ID with a later alteration

**Found** by the model that fixed it, from the case that `unfinished-alteration-shares-schema-version.md` had not examined.

**Symptom.** An unfinished alteration reached only a range that a recovery of the masters then omitted. The next alteration got
the same version and column ID. A repeated recovery brought the range back with another column under that ID. If the lost
alteration had dropped a column, every scan of the table failed.

**Cause.** A recovery skipped the table IDs, tablet IDs and table versions that a lost catalog may have used, but not the
schema versions and column IDs.

**Fix.** The next alteration, including the reassignment of a former name, continues both from the recovery's time in seconds.
The recovery itself leaves the schema alone, so a table that was not altered meanwhile still adopts the lost one. Servers
now report each tablet's schema version. A range that has dropped a column of the table stays out, and the command names the
column to drop. A range with a column that the table lacks returns without it, and the command, also its dry run, says so.

**Rejected.** A constant gap repeats after a second recovery from one copy. Comparing schemas alone takes a reused ID of equal
type for a renamed column. Merging the lost column into the table needs tablets that accept an ID below their next one, which
would also revive dropped columns.

**Tests.** `OmittedRangeTest.LaterAlterationReusesNoSchemaVersionOrColumnId`, `ReassignmentOfANameReusesNoSchemaVersion` and
`RangeThatDroppedAColumnReturnsOnceTheTableDropsIt` fail without it.

**Cost.** Such a version or ID takes 5 bytes as a varint, instead of 1. Both have 32 bits, which excludes microseconds. So a
second recovery skips nothing in a table that has had more alterations, or added columns, than seconds since the first.

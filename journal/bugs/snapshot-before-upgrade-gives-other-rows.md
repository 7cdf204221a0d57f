# A scan of the time before an upgrade gives other rows

Found by a model that tested backups and upgrades and wrote none of the code, with
`snapshot_before_upgrade_gives_other_rows`.

**Symptom.** A column or table name had passed to another one before release 0.3.0. After the upgrade, and for at
most one history retention, a scan at an earlier timestamp gives the new owner's values.

**Cause.** Earlier releases recorded no former names and no creation time, and a missing `min_scan_timestamp` is
taken as no restriction.

**Failed attempt.** The timestamp of the table's last alteration took its place, in `DecodeTableInfo` and
`MakeAlterationTarget`, wherever `min_scan_timestamp` was 0. The script passed, but
`StoredDataTest.OpensEveryRelease` failed: the stored history of every table that an earlier release had altered
became unreadable, although its rows are right.

**The contradiction.** Take a table with the column `old`. In one history, `old` is dropped and `new` is added. In the
other the table has `new`, which is dropped and added again. Both leave the same schema, column IDs and version in the
catalog. A scan at an earlier timestamp must succeed in the first and fail in the second. The attempt was undone,
because stored data must stay readable, and the wrong answer is that of the earlier release and ends with the retention.

**Narrower refusals, considered and not built.** Refusing only columns whose ID follows a gap would also refuse the first
history above. An exchange of table names leaves only a higher version, as any alteration does, so its refusal is the failed attempt.

**Fix.** The attempt is restored: a refusal that ends with the retention is better than other rows. `StoredDataTest` expects
the refusal for 0.1.0 and 0.2.0, and still compares their history's rows, by lifting the limit in its own client.

A later rename can also take a name whose earlier use was never recorded. Its `name_timestamp` is therefore at least the
last alteration of each such table, and the time at which an upgrade from feature level 1 was finalized.

**Cost.** Such a table refuses scans before its last alteration, also if that was by 0.3.0 or 0.4.0, which kept the field at 0.

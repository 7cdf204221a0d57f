# After 10,000 DDL calls, every rename hid the table's history

Found by a model that tested the catalog and wrote none of the code, with `rename_hides_history_after_many_ddl_calls`.

**Symptom.** A scan from before a rename to an unused name failed with "the name has passed to another table".

**Cause.** The names of dropped tables were kept only in the records of requests. Once those were full, every name counted as reused.

**Fix.** `DroppedNameList` keeps checksums of the last 100,000 names. Beyond that, a rename hides only the history before the newest
forgotten drop. With full records from an earlier release, it hides the history before the upgrade.

**Tests.** `RenameTest.*`, `DroppedNameListTest.*`. **Cost.** Up to 2 MB in the catalog's snapshot, in a field that 0.3.0 ignores.

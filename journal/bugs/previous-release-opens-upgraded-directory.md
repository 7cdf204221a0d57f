# Release 0.2.0 started on an upgraded directory

**Found by** a model that tested the operator's tools and wrote none of the code (`previous_release_opens_upgraded_directory`).

**Symptom.** A tablet server of 0.2.0 ran on a directory at feature level 2, and appended to its log. No row was lost.

**Cause.** The level is an optional field, which 0.2.0 ignores. The format version, which it checks, had not changed.

**Fix.** Reaching feature level 3 raises the stored format version to 3. That costs nothing.

**Test.** `SalvageRecoveryTest.FinalizationRaisesTheFormatVersion`.

**What remains.** Below level 3 the version must stay 2, since 0.3.0 must open the directory after a rollback, and accepts no
other version than 0.2.0 does. An upgrade from 0.2.0 goes directly to level 3.

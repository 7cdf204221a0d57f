# A leader exited when a log file was missing

**Found by** a model that tested storage and wrote none of the code (`storage/missing_log_file_stops_leader`).

**Symptom.** An older log file was removed under a running leader. The process exited when a follower needed its records.

**Cause.** A read reported a truncated file as `DataLoss`, which makes the server replace its log by checkpoints, but a missing
one as `NotFound`. The release of such a file failed too.

**Fix.** A missing file gives `DataLoss`, and counts as removed when it is released. That costs nothing.

**Test.** `WalSectorDamageTest.MissingFileGivesDataLossAndCanBeReleased`.

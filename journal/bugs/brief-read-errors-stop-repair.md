# Brief read errors marked every replica as corrupt for good

**Found by** a model that tested durability and wrote none of the code (`durability/brief_read_errors_stop_repair`).
A model that tested the operator's tools showed the part about quarantined replicas (`recover_caches_read_error`).

**Symptom.** Reads of extents failed for 3 s on all servers. All replicas stayed corrupt, none served as the source of a copy,
and a lost server was never replaced.

**Cause.** Only a copy or a restart cleared the flag. The inspection of a quarantined replica also remembered a read error as
corruption, so a forced recovery chose an older replica.

**Fix.** `CorruptionRechecker` reads a corrupt replica's extents again, starting with the one that failed, and clears the flag
if all pass. The scrub could not do that, since its round can take days. The delay grows from 2 s to 10 minutes, also across
cleared flags: otherwise damage that the extent checksums do not show would cancel each copy before it ends. An inspection
remembers only a checksum mismatch. It refuses to answer during the first 30 s of read errors, and tries again each time.

**Tests.** `SalvageRecoveryTest.ReplicasWhoseExtentsBecomeReadableAreCopySourcesAgain` and `InspectionWaitsForReadErrorsToPass`.

**Cost.** One more read of a corrupt replica. A forced recovery takes 30 s longer if a quarantined extent has a bad sector.
A tablet whose replicas have different damaged extents is still not repaired.

**Review.** A model that tested this fix and wrote none of the code found that a tablet then stopped for as long as the obsolete
copy ran (`cleared_corruption_stalls_tablet`). A corrupt follower pauses its apply during a download, and clearing the flag did not
end the pause. The replica got its leadership back and never applied its no-op, so it could neither serve nor transfer the
leadership. Release 0.3.0 stalls likewise on an idle tablet, whose leader does not learn that the follower avoids leadership.
Now both clearing the flag and becoming the leader end the pause. A copy that the applied index has passed is refused, and repeated
if it is still needed. `ApplyPauseTest` has a case for each.

# An export reported a complete file although the newest log file was missing

Found by an independent model tester. With log files 1 and 3 present, `nyala replica export` exited with 0. Its file lacked 1,000 acknowledged rows,
and had 500 deleted ones.

**Cause.** The salvage found a gap only from the start offset of a later used file. It ignored a missing file before the spares. A start then
rebuilt the log, or restored an overwritten file as a spare, so a directory that the witnesses quarantined afterwards had no trace of the loss.

**Fix.** The end is unconfirmed if the file after the last used one is missing before another, or has lost its header, or if the last used file
ends without the space of its sync marker. A repair that erases the evidence first creates `log/unconfirmed-end`, which a confirmed boot removes.
After a rebuild, the damaged log has the evidence, and counts until a boot is confirmed.

**The first fix was incomplete.** A second tester zeroed the last batches, cut the file to its header, and started the server on a truncated file.
Now only a sync marker confirms the end, or the copy of the previous one, which a kill in the sync of a small batch leaves. A file without batches must
look like a spare. A boot that ended without a marker counts until a later one is confirmed, which needs no write at the start.

**Cost.** A destroyed spare cannot be told from a destroyed last file, nor a power loss from overwritten batches, so such an export exits with 1 although it
is complete. A last file that has lost all batches but not its header leaves no trace after a start, or if it is cut to its header and only recycled spares follow.

**Tests.** `WalEndDamageTest`, `LogRebuildTest.StartDoesNotConfirmTheEndOfATruncatedLog`, `LogRebuildTest.ConfirmedBootRemovesTheMarkOfAnUnconfirmedEnd` and `test_log_file_that_is_missing_before_a_spare_is_reported`.

## Not fixed: a lagging or rolled-back replica

Such a directory equals, byte for byte, an earlier one whose export was rightly complete. So no reader of the files alone can refuse it. Two other
sources were examined, and neither was built. `test_known_issue_export_of_a_rolled_back_replica_fails` shows the limit.

| Source | Why not |
|---|---|
| The tablet's index in a running cluster | Stopping the replica's server, which the export of `current` needs, causes an election. So the index is higher after most exports, and servers report no time of a tablet's last write. |
| A mark from the quarantine for a rollback | Peers, witnesses and masters send the same verdict to a server that was named to `nyala cluster recover`, whose log is complete. That needs a new field in three messages, and covers no lagging replica. |

# A forced recovery deleted an unreadable replica of a server that was not named

**Found by** a model that reviewed [the previous fix](recover-ignores-absent-replica.md) and wrote none of the code.

**Symptom.** A survivor's last checkpoint stayed unreadable for over 30 s. `nyala cluster recover` then rebuilt the tablet from a lagging
candidate, without 3,010 acknowledged rows. It printed the right time of the loss, but the survivor deleted its damaged log and its
extents, so errors that ended later restored nothing.

**Cause.** [Such a replica is absent](outdated-checkpoint-after-read-errors.md), and so no candidate. Before that change it was a corrupt
candidate, which made the command refuse. The damaged log mattered only if there was no candidate at all.

**Fix.** A server reports whether its damaged log had read errors. If such a member lacks the replica, the command refuses until the
operator restarts that server on a readable disk, or [quarantines](unreadable-log-advice-loses-rows.md) and names it. The reviewer proposed to refuse for
every damaged log. That was narrowed, because a checksum mismatch does not pass, and the log's intact entries are used anyway.

**Test.** `LostMemberTest.OlderCandidateDoesNotReplaceAnUnreadableReplicaOfAnUnnamedServer`.

**Cost.** The operator must name a server whose absent replica may be older than the other candidates. When the errors end, the command
no longer makes that server restart at once: it refuses until the server's next retry, at most 5 minutes later, or a restart by hand.
`GetServerStatusResponse` has one more field, which 0.3.0 ignores.

**Later.** [A redesign of the recovery](../decisions/recovery-retains-candidates.md) replaced this mechanism and its tests, and closed what was open here.

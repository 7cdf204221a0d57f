# The advice for an unreadable log lost a corrupt sole survivor

**Found by** a model that reviewed [that refusal](recover-deletes-unreadable-entries.md) and wrote none of the code.

**Symptom.** A tablet's only survivor had two unreadable log blocks and 64 corrupt bytes in an extent. `nyala cluster recover` refused, and
advised a quarantine. After that it found no replica, and 0 of 10 sampled rows were readable. Before the refusal existed, all 10 were.

**Cause.** A quarantine was the only advice for permanent errors, and `QuarantineStore::AnswerInspection` omits a replica with a corrupt extent.

**Fix.** The refusal first advises to replace the damaged log with a copy that has zeros for the unreadable blocks. A salvage reads such blocks
as zeros anyway, so the copy gives the same entries. It ends the refusal while the server keeps its identity, and the original stays.
The refusal also states what a quarantine loses.

**Rejected.** The reviewer proposed to skip the refusal if all candidates are corrupt and `may_corruption_pass` is false. That field is also
false after 30 s of read errors. A disk that fails reads of its log and of an extent for a minute would then lose acknowledged entries for
good. A checksum mismatch in an extent does not show that the log's errors are permanent either. Only the operator can decide that.

**Open.** A corrupt quarantined replica is still no candidate. A fix needs an import of corrupt extents and a field that ranks such a
candidate, and was not attempted.

**Tests.** `UnreadableLogTest`'s `AdviceForACorruptSoleSurvivorKeepsTheReadableRows` and `CorruptSoleSurvivorKeepsItsEntriesUntilTheReadErrorsEnd`.
`KnownIssueCorruptQuarantinedReplicaIsNoCandidate` is the expected failure.

**Cost.** A manual step, and disk space for one copy of the damaged log.

**Later.** [A redesign of the recovery](../decisions/recovery-retains-candidates.md) replaced this mechanism and its tests, and closed what was open here.

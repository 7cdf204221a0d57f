# A transient read error made a recovery advise discarding the most recent survivor

**Found by** a model that tested the core and wrote none of the code.

**Symptom.** The most recent survivor gave `EIO` for 5 s during `nyala cluster recover`, and an older candidate was intact. The
command said "is corrupt; stop that server and name it as lost". Following that lost 100 of 2,100 acknowledged rows.

**Cause.** A read error marks a replica as corrupt at once, until a recheck clears that. The masters saw only this flag.

**Fix.** The replica's status also says whether the corruption may pass. That ends when a recheck finds a checksum mismatch, or a read
error 30 s after the first. Until then the refusal asks for a repetition. The tester's script now keeps all 2,100 rows.

**Rejected design.** Keeping such a replica unverified for 30 s would also delay the recoveries that do not need it.

**Tests.** `DamagedSurvivorTest.MostRecentSurvivorIsNotCalledCorruptForATransientReadError`. Two others show that the final refusal still comes.

**Cost.** That refusal comes about 2 s later for a checksum mismatch, and 45 s later for a bad sector or a missing file. After recurring
corruptions it waits for the next recheck, up to 10 minutes. `ReplicaStatus` has a new field; without it, as from release 0.3.0, the
refusal is final at once.

## Lasting damage

**Symptom.** With lasting damage, the only advice still discarded that survivor's last entries. The fix above left that as an expected failure.

**Cause.** The masters asked for a [join](damaged-survivors-are-deleted.md) only if all candidates were damaged, because a failed join
founds a damaged group, which would delete the intact replica.

**Fix, in part.** They now also ask for it with an intact survivor, and mark that one in the request. A failed join then founds nothing,
and gives the former advice. The choice can still pass to a lost server that returns, as after any refusal by a survivor.

The join also refused an older replica unless a second live segment began at or before its end, since the oldest segment drops
tombstones. That excludes a replica that stopped just after a flush. But a dropped tombstone leaves the deleted row in the history. So
the older replica is now also used if the history floor is at or before its end, and no history row ends after it.

**Tests.** `DamagedSurvivorTest.OlderIntactSurvivorRepairs*`, which replace two tests that expected the refusal for the same damage.
`FailedJoinKeepsTheOlderIntactSurvivor`, `LostServerThatReturnsAfterAFailedJoinIsChosen` and
`MostRecentSurvivorIsCalledCorruptForAPersistentReadError` check the remaining refusals. `StorageModelTest.JoinedReplicasMatchTheModel`
passed 4,000 seeds, but only 2 of 400 reach the new rule, so `JoinTest.*` checks each of its two conditions.
On real processes, the command that refused now keeps all 2,001 rows.

**Cost.** The final refusal comes only after a copy of the other survivors, and 30 s later for a read error. Each repetition copies them
again. The request has a new field, which is used only from feature level 3.

**Still open.** A join repairs all rows or none, and cannot copy a quarantined replica. If a damaged block has a row that the older survivor lacks,
the advice also discards the readable writes that only the damaged one has
(`DamagedSurvivorTest.KnownIssueOlderIntactSurvivorDiscardsTheWritesOfADamagedOne`). Keeping them needs segments that record a lost range.

**Later.** [A redesign of the recovery](../decisions/recovery-retains-candidates.md) replaced this mechanism and its tests, and closed what was open here.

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

**Not changed.** With lasting damage, the only advice still discards that survivor's last entries. Joining it with the intact one could keep them,
but a failed join would leave a damaged tablet, where the advice gives an intact one. This is the forced form of
[a known issue](lagging-intact-replica-restores-nothing.md).
`DamagedSurvivorTest.KnownIssueOlderIntactSurvivorDiscardsTheWritesOfADamagedOne` is its expected failure.

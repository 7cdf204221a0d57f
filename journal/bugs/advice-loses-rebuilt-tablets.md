# A refusal's advice removed the only replica of rebuilt tablets

**Found by** a model that reviewed [the join with an intact survivor](read-error-condemns-survivor.md#lasting-damage) and wrote none of the code.

**Symptom.** `nyala cluster recover` rebuilt one tablet on a survivor, and advised for another to stop that server and name it as lost. The
operator did so before the first was copied. The command then said "no intact replica survives; drop its range or its table", although the
stopped server had all rows.

**Cause.** A rebuilt group has one member, and the other survivors delete their replicas at once. Neither message took that into account.

**Fix.** [The advice to quarantine the server](unreadable-log-advice-loses-rows.md) already kept all 4,001 rows on real processes, with and
without a join. It now also says to wait for the copies, because a rebuilt replica that is still damaged does not count in quarantine. The
other refusal advises to start every named server that still has its disk, and a drop only after that.

**Not tried.** Keeping the other survivors until a copy is durable needs a change of protocol.

**Tests.** `LostMemberTest.TabletOfWhichOnlyALearnerRemainsCanBeDropped` and `TabletWhoseRemainingVoterLacksItsReplicaCanBeDropped` check
the refusal.

**Cost.** None.

**Later.** [A redesign of the recovery](../decisions/recovery-retains-candidates.md) replaced this mechanism and its tests, and closed what was open here.

# A running client read a damaged standby that had a tablet without a majority

**Found** by a model's review, as the price of [an earlier regression's fix](client-reads-damaged-standby.md).

**Symptom.** The masters and two of a tablet's servers were lost. After `nyala master recover` and `nyala cluster recover`, a client that had opened the standby earlier read the rebuilt tablet, which may lack rows. It did so for as long as it ran.

**Cause.** Only a higher schema version makes a client fetch the damage. The first command left the version alone for any tablet without a majority, and the second because the table was already damaged.

**Fix.** That exception was too wide. A running survivor describes its schema to `nyala master recover`, including its unapplied entries, so only a quarantined replica can have columns that the catalog lacks.
The version now stays only if some server has quarantined replicas. For that case, a client takes the damage from the description that it fetches every 3 minutes anyway, to look for splits, and had discarded.

| Rejected without a trial, for quarantined replicas | Why |
|---|---|
| Raise the version if another tablet has a majority | An unfinished alteration may have reached only the quarantined tablet. With a dropped column, that could never be rebuilt. |
| Raise it in `nyala cluster recover` | The masters learn the replica's schema only after its rebuild. |
| Raise it when the `ALTERING` stage ends | That stage skips tablets that still await their rebuild, so the catalog would need a new state. |

**Tests.** `IncompleteStandbyTest`. Both tests fail without the fix.

**Cost.** A server that was named as lost, and returns later with a standby's only replica of an alteration, is now in the same position as for [any table that is altered meanwhile](master-recovery-ignores-quarantined-ddl.md).

**Remains.** With quarantined replicas, a running client can read the standby until that refresh. The second test has an expected failure for it.

**The cost is higher than that,** as an independent model tester showed. If the survivor has missed an added or dropped column, and the two lost servers return before `nyala cluster recover`, the tablet cannot be
rebuilt and the standby cannot be dropped: 7 of 10 runs, against 0 of 8 before. It needs no alteration by the operator. Keeping the version for every tablet with a silent lost member would undo
the fix, since nearly every tablet without a majority has one. The fix stays, because the old bug was a wrong answer, and this one needs a missed alteration as well. It has no test.

# A recovery of the masters needs every tablet server, or bans it

**Problem.** `nyala master recover` proceeded without silent servers, decided from partial evidence, and had to accept whatever they brought
back. Patches for that left six known losses:

- An omitted range kept acknowledging writes behind a partition.
- A drop of a column that had reached only silent tablets took effect when they returned.
- Quick recoveries reused the column IDs of an omitted range.
- A new range with one lost bucket lost its other buckets too.
- A repeated recovery left out a first write to an empty range.
- A tablet that had moved to silent servers counted as dropped.

**Decision.** Each tablet server answers, or the operator names it and all others store its ban before the new group exists. Nothing unseen
returns by itself, so no recovery needs a repetition.

| Question | Chosen | Rejected |
|---|---|---|
| How to find a server that joined after the copy, and has only unreplicated tablets | Its witnesses store its address with its position, about 20 bytes per record. | The witness records as they were. They have no role or address, so every master that was ever removed would have counted as a silent tablet server. |
| A new ID answers at a server's address | The former ID must be named. | Banning it automatically: its disk may only be unmounted. |
| A named server answers | It is not banned. | A refusal, which would break the repetition of an interrupted command. |
| An absent replica | It refuses only if no majority describes that tablet. | Refusing for each one, as first proposed. That bans a whole server for a replica that adds no evidence. |
| A bucket without a replica | The recovery creates an empty tablet before it creates the group. | An operation in the stage CREATING. The range would be invisible until it ends, so scans would omit its rows, and `ListDroppedRanges` takes a new first bucket for a drop. |
| Such a bucket has a quarantined replica, and the copy lists it | It stays, for `nyala cluster recover`. | An empty tablet, as first proposed. After damage to every server's log, all tables would be empty, although one command imports them. |
| Schema versions and column IDs | A gap of 1 to 1,021 times the column limit. | No gap: a client can know an alteration that no tablet has. A constant gap repeats in two recoveries from one copy. The time in seconds collides for 500 s after 500 added columns. |
| Ranges that 0.4.0 has omitted | They stay omitted and undeleted; `nyala replica export` reads them. | Adopting them, which needs most of the deleted code. |
| Generations of a range | Still inferred from the order of tablet IDs. | A generation in each tablet. Existing tablets have none, so the inference would remain beside it. |

**Size.** The expectation was less code, and that was wrong. `catalog_reconciliation.cc` fell from 657 to 448 lines, but the recovery's files rose
from 1,171 to 1,419. The return of omitted ranges and the counting of silent servers are gone. The refusal, the bans and the empty tablets are new.
Two further cuts were rejected, because each would bring back a fixed wrong answer or narrow a promise:

- `OmittedTabletStore` (104 lines) keeps the ranges that 0.4.0 has omitted, and the rest of a half-sealed range, from serving after a restart.
- Without `DropRecorder`, every table with bounded ranges would refuse full scans from before a recovery.

**A wrong first version.** A second recovery from the same copy preferred the banned server's quarantined tablet, which the copy listed, to its
empty replacement. `LostBucketTest.BanOutlivesTheRecoveredCatalog` found it. A tablet with a replica now comes first.

**Costs.** The recovery waits for a server or gives it up. Each retired server must be named once. All servers need release 0.5.0. Every server
that was lost after the copy, even if it was repaired, now counts as a possible holder of the evidence of a drop.

**Tests.** `LostBucketTest.*`, `UnfinishedAlterationTest.*`, `MasterRecoveryTest.ServerThatOnlyItsWitnessesKnowIsAwaited`,
`UnreadableLogTest.MasterRecovery*` and `test_master_recovery_needs_every_tablet_server`. The simulator's scenario now also wipes a tablet server,
and cuts the power of others during the command.

## What remains

- **A named server that still runs** with its own quorum behind a partition. No message reaches it, and it cannot tell this from an outage of
  the masters, during which it must serve.
- **A server that nobody knows:** it joined after the copy, and all of its peers and witnesses are silent. No reachable disk differs from that
  of a cluster without it. Its tablets are omitted when it returns, and are never deleted.
- **`nyala cluster recover` completes a timed-out drop of a column** that only a quarantined replica has, also for values that were written to other
  tablets between the two commands. I built a refusal in the survivor's `UpdateRecoveredState`. The tablet then stayed unavailable, and so did the
  advised drop of the column and the drop of its range, because the committed survivor blocks the table's DDL. Reading the quarantined schemas
  during the survey would miss a server that returns between the commands.
  That refusal [returned later](../bugs/forced-recovery-gives-up-data-unasked.md), with an option that ends it.

# A tablet splits in its own log, and its children share its extents

This is the tablet server's part. [split-catalog.md](split-catalog.md) has the masters'.

## Problem

A partitioning mistake was permanent: a table of one tablet could never use a fourth server. A split must copy no rows, pause
writes for at most 50 ms at any size, and be repeatable at once, because automatic splits will divide a child within seconds.

## Decision

| Step | What happens |
|---|---|
| Prepare | The leader logs a *flush* command, and waits for its own checkpoint. It repeats that, at most five times in all, while its memtable exceeds 1 MiB. |
| Commit | The leader logs the key, two new tablet IDs and its voters. It proposes no later write, alteration or membership change. A new leader applies its whole log before it proposes, so it needs no rule of its own. |
| Create | A replica that has applied the split takes a checkpoint, and derives both children's first checkpoints from it. It tries again after each start and copy. |
| Elect | The children hold ordinary elections, with the parent's leader in the first rank. A server holds requests for a child that it is about to create. |
| Answer | Any replica of the parent answers a retry from its records, and everything else with `TABLET_SPLIT`. Its state is final, so that needs no majority. |
| Release | A command empties the parent's store. |

`TabletLifecycle` is serving, sealed, split or released. A child inherits the schema, history, attempt records and recorded drop,
and no retry records. It starts at index 0, with the timestamp of the split's entry. A scan waits for the leader's last entry, so the parent
serves none at a later timestamp.

A split by hash was rejected, because segments are sorted by primary key. So was keeping the parent's ID for one half, as TiKV and CockroachDB do:
requests carry no epoch, so a stale client would silently scan half of the rows.

### A replica is created at most once

A replay of the split must not recreate a child's replica that has voted and was then deleted.

| Option | Result |
|---|---|
| A flag `may_create_children` in the parent's checkpoint | The first design. It is not replicated state, so copies, in-place copies, log salvage and a child's copy each need a rule to clear it. "A copied parent has it cleared" is also wrong: a repaired replica must take part in later splits. |
| Tombstones that last while the server has an ancestor | An ancestor can arrive later, by a copy that predates the split. |
| The highest deleted tablet ID | IDs are reserved long before a delayed split commits, so all voters could refuse to create its children. |
| **Tombstones for the 1,024 youngest deleted children, and the highest evicted creation timestamp** | Chosen. They are in the server's record, which a log rebuild restores completely or not at all. A wrong refusal needs 1,024 children that are created after the split and deleted before this server gets to it. It then costs a copy. |

A server that lacks a first replica ignores requests to copy it for 3 s, since its parent is usually catching up. A child that appears after its
leader's first entries prompts that leader, which would otherwise probe it only after 1 s.

### Bounds in storage

An inherited segment has a *clip* in its summary: the tablet's keys, and the share of its rows within them. `TryScanKeyRange` and
`SegmentMerger::LoadBlock` apply it, which covers counts, checksums, history, change scans, compactions and joins. Writes and lookups are
checked by the tablet, so memtables and new segments need no bounds.

Bounds in `TabletStoreOptions` were the alternative. Joins and the offline export would each have needed them too, and every scan
would pay for them forever. A clip goes away with its segment. Removing the outer blocks from the cached index would have changed the block
numbers that delete vectors use.

The share starts as half of the parent's, and a background task corrects it from the segment's index. Reading indexes before the creation would have put disk
reads into the pause. The next split drops a segment whose share is zero.

### The pause

It takes a commit, the flush of at most about 1 MiB with two syncs, and an election. Two designs without that flush were not built. Children could
share the parent's memtables, but their durability would depend on another replica's log, through salvage, quarantine and copies. Or the remaining
rows could be in the children's checkpoints, which every reader of snapshots would have to understand.

Starting the children with the parent's leader in term 1 would save the election. But that leader must not lead twice from one state, which
needs the same sync and witnesses as a vote.

One run with 1,500,000 rows at 50,000 rows/s, in which a second process incremented one row of the tablet, gave pauses of 9, 14, 25, 35, 49, 49, 93 and 293 ms, against 4 to 40 ms without a split.
So two of eight missed the target. The servers shared four cores and one disk with other load. The cause was not found; the flush shares its threads with compactions.

## Verification

- `tests/model/tablet_split.pml`: Spin searches 882,228 states, and finds a violation when any of 12 rules is removed. It abstracts Raft and the master.
- `StorageModelTest.RepeatedlySplitTabletsMatchTheModel` found a suggested key at the tablet's lower bound: a truncated index key can lie below it.
- Half of the simulator's seeds split at random keys. The first 200 seeds found that a dropped table kept its split parents forever.
  Seeds 1 to 1,000 then passed, with 22,571 splits.
- A review found that a get which the client confirms needs only the parent's term, in which the children may already have
  acknowledged writes. The leader now confirms such a get itself while a split is proposed.

## Remaining costs

- Each child has its own cache entries, so it starts with a cold cache.
- A copy of a child transfers whole extents, until a merge has removed the other rows. The scrub reads a shared extent once for each tablet.
- If the disks of a majority fill between the preparation and the creation, the keys can be neither read nor written until a flush succeeds.
- The rows outside a clip do not yet count as garbage, so they cause no merge, and a relocation copies them.

# Splits in the catalog

## Problem

A table had one DDL operation at a time, and listed its tablets by range and bucket. Automatic splits will run a thousand at once
in one table, and split children again within seconds.

## Decisions

The rejected options were judged from the code, without prototypes.

| Question | Rejected | Chosen |
|---|---|---|
| Where a split is recorded | A `SPLITTING` table operation. One unavailable tablet would block all DDL and all other splits of its table. | A record for each parent. Slots and operations keep the IDs of roots, so no stage of DDL changes. |
| Order against DDL and repair | Mutual exclusion in the master, with an expected configuration and a cancellation entry. A delayed request defeats any exclusion that the log does not enforce. | Only the parent's log. The response gives the children's voters, and `TabletAlterer` continues with the children. Nothing is cancelled. |
| How a client tells a split from a drop | A new table version. Each would refresh all descriptions, restart tablet listings, and void `ConfirmDrops` and suspensions. | The root's ID in each location, and the time of the last recovery of the catalog. |
| The outcome of a call | A request record | None. The call waits until each key starts a tablet. |
| A published parent | Staying in `tablets()`, where repair, balancing and the verdict would each need an exception | A separate record. A parent without a majority keeps its rows until it is deleted. |

A call splits each tablet at the median of its keys, so 1,000 keys in one tablet take ten rounds. A server leads at most 64 splits
at a time; that number is a guess.

## Atomic key prefixes

No split may divide the rows of one atomic key prefix. [Those](conditional-writes.md) were built later. `ChooseSplitKey()` in
`src/master/split/split_keys.cc` is the only source of split keys, and will truncate the key to the prefix. Keys that a leader
suggests must pass through it too. `TabletSplit.split_key` allows a prefix already, and all bounds are compared as bytes. Only
the rendering of bounds (`FormatKey`) assumes a complete key.

## Recoveries

`master recover` reduces each split partition to one piece of evidence under its root's ID, so the selection of ranges and
generations is unchanged. Within a partition, a tablet is current unless one with a higher ID overlaps it. A server that will still
create a child counts as having it. One that has deleted the child does not, or a remaining parent would restore a dropped range.

`cluster recover` never rebuilds a published parent, which would accept writes if it lacks the split's entry. The survivor derives
each missing descendant from it instead.

## Mistakes

- The first derivation used the ancestor's applied rows. A restarted survivor does not know that its last entries are committed, so
  a test lost 100 acknowledged rows that were on its disk. The ancestor now applies its whole log first.
- Clients kept the children of a split that a recovery had lost, and timed out on them. Location pages now have the recovery's time.
- The left child and its parent have the same lower bound, and removing the parent last removed the child from the index.
- The recovered snapshot kept the copy's reservations, and did not load.
- A table drop forgot its published splits without waking the garbage collector. Simulator seeds 32 and 87 found that.

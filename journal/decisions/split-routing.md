# How a client follows a tablet split

## Problem

A split replaces a tablet by two with new IDs, and the children inherit no retry records. A client learns of it from
`TABLET_SPLIT` or from a master's page, in either order, and may be many splits behind. The parent is deleted
after ten minutes. The options below were rejected by reasoning, without prototypes.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Cache | A split partition has a map from lower bound to handle, which always covers all keys. Of two overlapping tablets, the higher ID wins. Unsplit tablets keep their 32 bytes. | Forgetting the partition and asking a master: writes would stop while the masters are down. |
| A batch that may have executed | It goes to the parent until a replica answers, and blocks only the parent's keys. Its outcome is lost once every known voter lacks the replica, or is unreachable after ten minutes. | Treating the parent as dropped: a split would give unknown outcomes whenever a lookup came first. |
| An idle client whose parent is deleted, with one silent server | A tablet that has not answered for 5 minutes is confirmed before a batch, for one round trip. | The existing confirmation per range: another bucket satisfies it, and a batch to the silent server then blocks its keys for ten minutes. |
| Open scan | The cursor continues through the descendants, so merges and aggregates see one input. It reads them one at a time. | A new cursor per child: every page buffer would need a changing number of inputs. |
| Planning | A round finishes all calls before it starts again, so rounds grow with the depth of splits. After 3 unlisted levels, a master is asked too. | Starting again at the first split: one round per split. |
| Tokens | Format 5 has key bounds. An earlier format covers the partition. | Tablet IDs, which a fresh client cannot resolve once the tablet has split. |
| Backup plan | The checksum, change and deletion tokens copy the bounds of the row tokens. | Planning until all four sets agree: it may never end under automatic splits. |
| Incremental backup | New children are stored in full once. | Keeping the parent's part: it would grow without bound, and one job would read it. |
| Split keys in a backup | Physical values in the definition. | Text, as for range bounds: a key that cannot be formatted would fail the backup. |

## Limits

A client keeps the children that it knows when a master lists their ancestor. A page with *other* split keys resets the partition, and
so does an ancestor of children that a recovery of the catalog may have lost.

That rule first compared the recovery's time with the last one that the client had seen when it learned of the children. A client that had
not asked a master since the recovery then took the children of a *later* split for lost ones. The history test showed it once: a write to a
live table ended with "it was dropped" and an unknown outcome. The rule now compares the children's IDs with the first one after the recovery.

## Measurements

One run of `bench/storage/split_pause.py --row-count 2500000` on 4 cores of a busy machine, with 5 splits of each tablet:

| Rows | Slowest write around a split, median and worst | Worst in the seconds before |
|---|---|---|
| 10,000 | 20 and 40 ms | 27 ms |
| 2,500,000 | 22 and 61 ms | 54 ms |

Two splits of the large tablet exceeded the target of 50 ms.

`GrayFailureTest.LossyLeaderMaster` failed with 1 of 24 seeds at cf0ab8b2 (seed 2: 335 ms against 300), and with none on a branch
without that commit. It has no split. Later commits made seed 2 pass again, and the cause was not found.

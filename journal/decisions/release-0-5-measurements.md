# Measuring release 0.5.0 beside 0.4.0

**Problem.** Most figures of 0.5.0 were single runs on a busy machine, with no older release beside them. They could show neither a gain nor a regression.

**Method.** Three alternating pairs against c7b0edb, on three fresh 32-core machines. [Performance](../../docs/performance.md) has the figures.

| Machine | Commit | Runs | Synced 4 KiB append, ms | Synced 1 MiB writes, GB/s |
|---|---|---|---|---|
| 1 | da6d392d | `dense/silent-loss`, `proxy`, `larger_than_memory.py`, `overload.py` | 0.19 to 0.73 | 0.67 to 1.4 |
| 2 | 5297fe45 | Separate clients, the other storage scripts, `customer/silent-loss` | 0.22 to 0.31 | 0.90 to 1.8 |
| 3 | d390d80d | `steady/silent-loss` | 0.19 to 0.28 | 1.1 to 1.5 |

c7b0edb has neither the `steady` files nor `bench/storage`, so the new harness and client drove its server there. The cost of `proxy` depends on the
client, so each release ran it with its own, through one script that starts a local cluster and passes `--masters`.

## A mistake: two storage scripts on one disk

To fit the time, `larger_than_memory.py` and `overload.py` ran together on separate cores. The guess was that the disk had room for both.
Updates at 1 times the memory then ran at 4,000 to 30,000 rows/s in both releases, against 92,000 in an earlier run on a busy machine.
The other script was probably still loading its table then. The neighbour's load also differs by release, since 0.5.0 had 2 to 5 times the capacity in `overload.py`.
So the gain of 3 to 8 times in updates at 30 times the memory is real in direction, but the absolute rates and the slower load are not isolated.
The second machine gave each script the disk to itself.

## Where 0.5.0 is slower

None of these is diagnosed.

| Figure | 0.4.0 | 0.5.0 | Possible cause |
|---|---|---|---|
| Scan p99 in the repair of `steady/silent-loss`, s | 1.9; 3.1; 4.8 | 0.58; 21; 21 | Flushes now go first in the write rate, so scans may wait for paced work. The p50 was 7.5 and 9.2 s. |
| Repair of one large tablet under 200,000 rows/s, s | 8.4; 15; 19 | 20; 22; 25 | Paced copies. An earlier pair gave 14 and 18 s. |
| Load to 30 times the memory, us per row | 12; 13; 13 | 18; 18; 15 | More compression or compaction, or the busier neighbour |
| Another table's write p99 in `dense_overwrites.py`, ms | 72; 144; 75 | 206; 239; 336 | The closed loop writes 1.5 to 3.5 times as many rows |
| First scan of narrow `shipments`, ns per row, one pair | 218 | 320 | Decoding of the smaller pages |

## What the earlier figures hid

- Two runs of `steady/silent-loss` on a machine with fast syncs had given 0.079 and 0.069 s ([write stalls](write-stalls.md)). The final code gave 0.50; 5.0; 2.0 s
  beside 4.5; 1.5; 9.2 s. Its failover took at most 0.36 s, and the longest stalls came in the repair or without a fault. Only its second run delayed writes
  (3,726 requests; 0.4.0 delayed 937 to 29,871), so the 2 s stalls of the third have another cause. No run separates the machine from the later commits.
- `dense/silent-loss` of c7b0edb had shown outages of 0.07 to 0.51 s on other machines, and showed 0.89 to 5.2 s here, with little steal time.
  A figure of this shape says little without a pair from the same machine.
- On a busy machine, 0.5.0 had served 55,000 gets and up to 13,900 single writes per CPU-second, and `proxy` had cost 62 to 81 us per row. Idle machines gave
  19,000, 7,200 and 99 us. The gain in gets over 0.4.0 is 14 to 34%, and there is none in single writes.
- The steal time of machine 2 came almost entirely in `customer`, with 303 processes. Both releases failed to recover in the pair that had over 240 s of it.

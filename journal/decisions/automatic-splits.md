# Tablets split by a modelled load, into many parts at once

## Problem

A table of one tablet should reach 12 servers within 30 s without its user. A policy must not split for one hot key, for
ascending keys or for a burst, and since tablets do not merge, every needless split stays.

## What load is

| Option | Result |
|---|---|
| The loop's busy time, attributed to tablets | Rejected. Syncs, frames and wake-ups are shared by all tablets. It also rises on a slow or shared machine, so a test's small table would split by accident. |
| Requests per second | Rejected. A request has 1 to 100,000 rows. |
| **Counts with fixed costs** | Chosen. A slow machine has fewer splits, never more, and the simulator sees the same numbers. The costs come from 500,000 rows/s of 444 bytes on one loop, and about 30,000 single writes a second. |

Followers count what they apply, so a new leader knows the write load at once. The model lacks disk reads: a tablet that is
saturated by cold updates at 1,000 a second has a load of 3%, and is split only with a lower `--split-load`.

## When, and into how many parts

A fixed threshold alone, as CockroachDB's and YugabyteDB's, would split every tablet of a busy, well-hashed table, which only adds
log entries. So the threshold is relative too: 60% of the mean server's load. Half would be exactly the load of a table with one
tablet for each server, and noise would split that.

Halving takes five rounds for 24 tablets, each with 4 s of measurement, which leaves no time for the copies. So a leader returns up
to 31 quantiles, and `SplitService` takes them like a user's keys, with the same validation, limits and `ChooseSplitKey()`.

## Which keys

`KeySampler` keeps about 1,000 keys for each of three windows, for the eight busiest leaders of a server. A part needs a quarter of its
share in every window. That one rule covers a hot key (nothing remains for the other part), ascending keys (a part is empty in the first or last window)
and bursts. Ascending series under different prefixes are still separated.

A key for a split by size comes from block boundaries. The leader measures its clips first and checks its size again: a new
child assumes half of its parent's bytes, so the empty child of a manual split at an edge would be split too.

## The bound

A hot spot that keeps moving leaves about ten tablets at each position. The bound is for each range, because a bound for each table would stop
the splits of a rolling table after a few days. It grows with the range's bytes, so that splits by size never use it up.

## Rolling ranges

The bucket count comes from the bytes and load of the current and the previous range. The previous range's tablet count was the
alternative, but it could never fall again.

## The setting

A create request carries `auto_split` at any feature level, and the catalog stores it. Release 0.4.0 keeps it as an unknown field. Refusing it below level 4
would have broken `create_table` during an upgrade, and dropping it would lose it in a new cluster, which has no level for a moment.

## Verification

The first 100 seeds with random thresholds had 2 splits by size, because sizes are reported in steps of 64 KiB and the simulator's
tablets are smaller. With a smaller step, 150 seeds had 1,982 splits by size and 47 by load, and passed.

# Size tiers, a garbage estimate, and history that is never merged with live rows

## Problem

Time-ordered inserts produce no garbage and want as little rewriting as possible. Zipf overwrites
produce mostly garbage, which must be kept for the retention (24 hours) and then give its space back.
One key may have a million versions.

## Decisions

**History has its own segments.** A superseded row is written with its begin and end timestamps, so no
other row depends on it. Lookups and recent scans skip history segments by their in-memory summary, and
expiry drops whole segments. Tombstones can go as soon as a merge includes the oldest live segment,
whatever the floor. Keeping all versions of a key together was rejected by reasoning: every merge and
every scan would carry the history, which is three quarters of the rows in the benchmark's shipments.

**Tiers by size.** A live segment is rewritten when the newer ones total (fan-in - 1) times its size.
Leveled compaction was rejected by reasoning: keys arrive all over the key range in both tables, so it
would rewrite about ten times per level.

`Ingest/*/8/8` has 5 million rows in 8 tablets and an 8 MiB budget, the ratio of a server with 400 GB.
One run each, at the same time, on a busy shared machine. Segment counts include history.

| Fan-in | sensor_events: write amplification, us per row, segments | shipments |
|---|---|---|
| 4 | 4.11, 2.82, 5 | 3.54, 2.65, 25 |
| 8 (chosen) | 3.47, 2.45, 11 | 2.98, 2.30, 50 |
| 16 | 3.15, 2.33, 9 | 2.55, 1.96, 260 |

16 gains 5% to 15% of CPU, and doubles the worst number of segments that a lookup probes and a scan
joins. The 260 was a bug that this sweep found: history used twice the fan-in, 32, which segments of
unequal size almost never reach within the 32 inputs of one merge. The fan-in is now capped at 16.

**Tiers alone allow eight copies of every row** under uniform overwrites. Each live segment therefore
carries a 64-byte HyperLogLog sketch, and all are merged when about half of the rows are estimated to
be garbage. Inserts never trigger it. The estimate is bounded below by the largest segment's row count,
or an unlucky key set could cause a full merge after every flush.

**Jobs run in steps of 8 MiB** and go back to the end of the background queue, so that a long merge
never delays a flush, even with one thread.

## Not done

- A merge rewrites whole segments, so a full merge needs free space for one more copy of that tablet.
- The target of 1.5 us per row holds up to a write amplification of about 2, not at the depth above.

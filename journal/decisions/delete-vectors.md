# Stored delete vectors

## Problem

Which rows are superseded was only cached. With more data than memory, each scan and each garbage measurement joined the
keys of all segments again. A third identical scan of one column read as much as the first.

## Options

Only the chosen ones were built.

| Option | Result |
|---|---|
| Look up each flushed key | Rejected: a disk read for each row, or all keys of the tablet for each flush. |
| Join in the background once a fixed share of the tablet is new | Chosen. The work for each written row is bounded, but scans still join the newest rows. |
| One extent for each segment | Rejected: segments would be joined one after another, and each would read the newer ones again. |
| One extent for each update, with all segments joined in key order | Chosen. |
| Ordinary extents | Rejected: a damaged vector would make its replica corrupt. A reserved checksum identifies derived ones. |
| Store the ends that come from memtables | Rejected: after a recovery without the log's tail, they would hide rows that have no successor. |
| Trust fingerprints, and read no keys | Rejected: 32 bits collide once in two million probes of a block. |

## Measurements

The scans of `larger_than_memory.py`, with 4.3 million rows in 6 tablets and servers of 128 MiB on four busy cores. Before each
scan, compactions had ended and the extents were evicted from the page cache. Single runs, in ns of server CPU per row / MiB read.

| Scan | c7b0edb | 353d8c7d |
|---|---|---|
| After the load | 43 / 106 | 29 / 66 |
| After overwrites | 153 / 261 | 103 / 146 |
| The third after overwrites | 120 / 269 | 47 / 76 |
| After a failover | 140 / 266 | 52 / 97 |
| After a restart | 137 / 270 | 57 / 97 |

The target of 25 ns is missed. The steps, with 4.6 million rows and servers of 96 MiB, for the scan after a restart:

| Build | ns per row | Reads |
|---|---|---|
| Before | 132 | 10,201 |
| Stored vectors alone | 144; 93 | 10,161; 9,927 |
| Also cache admission and faster key decoding, with stripes of 1 MiB and larger blocks, as large servers have | 44 | 915 |

The last build took 9 ns after the load, 57 after overwrites and 34 after a failover. Its changes were not measured separately.

The load cost more CPU per row in all three pairs: 9.5 us against 8.1, 7.9 against 7.1, and 7.8 against 6.0. The last two
include the new page encodings, and two runs of one build gave 9.5 and 6.3. A later profile gave the background join 4% and
the row groups more; see [segment-layout.md](segment-layout.md).

## Wrong guesses

- Stored vectors alone gained nothing in that benchmark. A few overwrites in a memtable match nearly every block, so the
  scan still reads all keys.
- Much of the cost came from the memory limit, which shrank a stripe to about one block. All narrow columns then shared one chunk.

## What remains

- A scan reads a shared chunk whole, also for one small column.
- The join with unstored rows reads all fingerprints, and the whole key page of each block with a match.

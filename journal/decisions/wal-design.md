# The write-ahead log: torn tails, recycling and prewriting

The format is in docs/formats/wal.md. Figures are from `build/bin/io_benchmark` on a 32-core virtual
machine with ext4, shared with other builds (load average 60 to 80). Wall times there are mostly
queueing, so CPU times are the better guide.

## Telling a torn tail from damage

Cutting at the first bad checksum can discard acknowledged records. Refusing every bad checksum
blocks the start after an ordinary power cut. These options were compared by reasoning, not measured:

| Option | Verdict |
|---|---|
| A separate file with the synced offset | Two syncs per commit. |
| Chain each batch's checksum to the previous one | Nothing after the damage can be verified, so it proves nothing. |
| **One batch per sync, whose header is valid by itself (salt and position)** | Chosen. Any later header proves that the damaged batch was synced. It costs 48 bytes. |

That leaves the last batch unproven. So each sync is followed by an unsynced marker, at the position
of the next batch. It costs one small `pwrite` and no sync.

Sectors can be lost in any order, so a cut tail can hold a valid header with a hole behind it. A
follower that receives the same entries again writes the same bytes, and a second crash could fill
that hole. Zeroing the tail would write up to a whole file at each start. Instead each start
continues in the next file, and gives that file a new salt: one sector and one sync.

After a failed `fdatasync`, Linux keeps the pages readable and clean. Recovery therefore writes an
unproven last batch again before it syncs.

## Files

The first plan switched files on the log thread. That puts a file sync and a directory sync in front
of a commit, and a directory sync waits for ext4's journal. Now a spare is prepared in advance. If
none is ready, the current file grows, so there is no second path. Preparation uses the read queue,
because a compaction can hold the background queue for seconds.

A missing *oldest* file looks like a released one. So each batch names the oldest retained file, and
a file is recycled only after a batch that releases it is synced.

## Prewriting

Filling a 16 MiB file at each start would make 300 idle processes write 4.7 GiB, and would double the
bytes of a growing log. Instead a small batch that reaches the end of its file appends 16 to 256 KiB
of zeros. Five alternating runs of 1,000 syncs, in microseconds per sync:

| Batch | File | Wall | CPU |
|---|---|---|---|
| 500 B | appended | 2544, 3350, 3932, 2148, 2451 | 159, 185, 186, 166, 174 |
| 500 B | prewritten | 2305, 2123, 2139, 1393, 2058 | 130, 142, 126, 123, 148 |
| 16 KB | appended | 3437, 3343, 3752, 2640, 4366 | 236, 277, 301, 265, 335 |
| 16 KB | prewritten | 2867, 2249, 2086, 1898, 1209 | 177, 153, 164, 169, 145 |
| 1 MB | appended | 8283, 5145, 5793, 4184, 3162 | 818, 907, 953, 880, 785 |
| 1 MB | recycled | 5149, 5653, 4628, 3199, 2600 | 551, 503, 557, 573, 557 |

An earlier single run had the 16 KB wall times the other way round (2192 appended, 3263 prewritten),
with the CPU times in the same order as here. `O_DIRECT` was not tried.

Checksums are computed on the log thread, so `Append()` only copies: 37 to 46 ns for 500 bytes, and
20 to 25 ns for 20 bytes. Replay from the page cache ran at 3.2 GiB/s of CPU time with 500-byte
records, and 1.3 GiB/s with 20-byte ones (one run each).

## Checking the tests

The tests passed at the first attempt, which says little. Nine bugs were planted, one at a time, and
`wal_test` caught each:

| Planted bug | Caught by |
|---|---|
| No new salt at a start | Only `RemainsOfACutTailNeverBecomeValid`; random crashes never hit it |
| Recovery syncs, but does not write again | Only the random test with failed syncs |
| Recovery does not sync the file; or the directory | Both crash tests |
| No sync of a batch; or of a rename | Both crash tests, and others |
| A file is recycled before its release is synced | Both crash tests |
| No sync marker | `EveryFlippedBitIsHarmlessOrDataLoss` |
| Reads do not pin their files | `ReadSurvivesALaterRelease` |

`wal_fuzzer` found a gap within 3,000 inputs: only the first spare was searched for headers, so
damage in the second was reported one start late. The first 128 KiB of the later spares are now
searched too. It then ran 235,000 inputs without a finding, and `wire_fuzzer` 322,000.

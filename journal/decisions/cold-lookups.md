# Lookups of rows that are not cached

**Problem.** At 30x memory, uniform updates ran at 3,600 to 5,500 rows/s, with 15 synchronous reads each. Every miss
decoded and cached a page of each column, which evicted the key filters. All lookups shared one queue, so a bulk updater raised
another table's get p99 to 1,300 to 1,900 ms.

## The disk

Random reads of a cold 1 GiB file by one thread, on a busy machine. Microseconds of wall time and CPU time per read:

| Method | 4 KiB | 16 KiB | 64 KiB |
|---|---|---|---|
| `pread` | 39, 17 | 52, 22 | 119, 45 |
| `pread`, direct | 33, 14 | 57, 16 | 73, 21 |
| 32 `POSIX_FADV_WILLNEED`, then `pread` | 9, 4.7 | 43, 11 | 61, 28 |
| 32 `RWF_NOWAIT`, then `pread` | 9, 5.0 | 19, 11 | 54, 26 |
| 32 Linux AIO, direct | 11, 2.7 | 38, 4.4 | 62, 5.2 |

So the device gives about 100,000 reads and 1 GB per second, and 50,000 rows/s allow two reads and 20 KB per row. Reads try
`RWF_NOWAIT` and then advise the kernel. Direct AIO is cheaper per miss, but loses the page cache for skewed keys.

## The layout

Only the last option was built. The others were rejected on estimates from the table above, not on prototypes.

| Option | Reads for a row of 15 columns | Objection |
|---|---|---|
| Columns as they are, read in parallel | 15 | 7,000 rows/s at the device's limit |
| Blocks with contiguous columns | 2, of 78 KB | 13,000 rows/s. Smaller blocks make a scan read every narrow column. |
| Partial rows | 1 for a plain update, 15 or more for a get | Changes the log, memtables, merges, history and every scan |
| Row groups: keys with a copy of the narrow columns | 2, of about 28 KB | The copy takes space. Each wide column is one more read. |

Row groups replace the key page, so keys are not stored once more, and scans of columns are unchanged. A join for delete vectors
reads about twice the bytes. Narrow rows would double in size, so they get row groups only from merges of a tablet with overwrites.

## Figures

The phases of `bench/storage/larger_than_memory.py`, 4 s each, 3 s after the load. Single runs on a busy machine, with 4 cores
at 7x and 6 at 30x. Row groups, parallel reads, cache admission and slices were measured only together.

| Uniform updates | Rows/s | CPU, us | Read calls | Disk KiB | Space amplification | Load's CPU, us |
|---|---|---|---|---|---|---|
| 7x, before | 14,300; 18,900 | 210; 145 | 13.7; 13.1 | 28; 10 | 1.14 | 7.5 |
| 7x, after | 42,600; 41,000 | 61; 70 | 3.0 | 15; 12 | 1.27 | 8.5 |
| 30x, after | 24,500; 27,700 | 112; 102 | 5.1; 4.9 | 40; 38 | 1.41 | 10.3 |

At 30x, background work took 41% of the CPU, and a replica had 37 segments.

`interference.py --row-count 3000000 --duration 5 --idle-seconds 4` on 4 cores, one run each, c7b0edb against 98dbba9e:

| Beside | Another table's get p99, ms | The load's rows/s |
|---|---|---|
| Nothing | 27, 4.1 | |
| Updates | 133, 14 | 82,000, 79,000 |
| An updating `Writer` | 736, 25 | 67,000, 37,000 |
| Upserts | 36, 33 | 519,000, 560,000 |
| Scans | 33, 37 | |

The `Writer`'s lower rate is unexplained. The bound of two bulk tasks on 4 cores is one candidate.

## What remained

[segment-layout.md](segment-layout.md) has the next steps, and separates row groups from the key page.

- Five read calls instead of two. The likely causes, not measured: key filters that exceed that server's cache of 13 MiB,
  and segments below 2 MiB, which have no row groups.
- A wide page of 16 KiB is most of a row's bytes. Pages sized by their compressed bytes would halve those.
- An index above an eighth of its cache is never cached. In one large tablet with little memory, each slice then reads it again.
- By calculation, 2 TB of such rows have 14 GB of key filters. The leaders' third fits the 9.6 GiB page share of a 64 GiB server.

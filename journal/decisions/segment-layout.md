# What a segment stores, and for which reads

**Problem.** Format 4 first gained its fast cold lookups at the expense of everything else. Row groups held the only copy of the
keys, so a join read 35 bytes per row for 12 bytes of key. Any overwritten table of narrow rows got row groups, whether or not anything
looked rows up. And 5.5 of a sensor row's 10.7 bytes were a fingerprint and a key filter, for a key of 0.9 bytes.

## Parts that the keys determine

| Part | Options | Choice |
|---|---|---|
| Fingerprints, 4 bytes | Shorter ones match falsely in every block, so a join would read all keys anyway. None at all triples the reads of a join without matches. | Omitted where they exceed 4% of a block. The writer still caches them, so joins of cached data are unchanged. |
| Key filter, 1.5 bytes | Fewer bits would cost a read in each segment. | Omitted where the keys take under 3 bytes. Its first lookup computes it. |
| Key columns | Computing the keys from the columns would slow every merge, join and lookup. Computing all columns from the keys would slow predicates on times. | Only strings without a dictionary are cut from the keys. Sorted integers take under a byte anyway. |
| Timestamps below the history floor, about 5 bytes of a shipment | A recovery joins the segments of several replicas by their timestamps, so rounded ones could select an older version. | Kept. |
| History as differences to the live row | History would then depend on live segments, and could not be merged or dropped alone. | Not built. Versions of a key are adjacent, so runs and Zstandard remove much of what did not change. |

## Row groups or Zstandard

Narrow rows cannot have both few bytes and cheap cold lookups. Overwrites were the wrong signal: whole-row upserts never look anything
up. Each segment now counts the lookups whose pages the cache did not keep, and a merge chooses from that count. A segment is
rewritten once those lookups have cost more than the rewrite, so the total is within twice the better fixed choice. The counts are local:
after a failover or a restart, a replica without row groups pays for one lookup per 64 rows first.

`narrow_space.py --batch-count 400`, single runs on a busy machine. Bytes are per live row and copy, and CPU time is of all three servers.

| Table | Build | Bytes | Load, us per row | First and second scan of all columns, ns per row |
|---|---|---|---|---|
| Sensors | c7b0edb | 22.5, with some rows unflushed | 2.5 | 166, 176 |
| | Page encodings only | 10.7, from [another load](page-encodings.md) | | |
| | Omitted parts | 5.5 | 3.1 | 137, 123 |
| Shipments | c7b0edb | 100 | 4.9 | 193, 172 |
| | Omitted parts; row groups after overwrites | 159 | 5.4 | 206, 187 |
| | Layout by lookups | 50.5 | 4.6 | 255, 246 |
| With a day of history | c7b0edb; layout by lookups | 290, from another load; 134 | 5.3 | 305, 247 |

ClickHouse takes 6.9 and 32 bytes. Zstandard costs those scans a third more, so the second scan now caches such pages decoded.
A merged block of shipments takes 42 bytes per row: the address 8.6, the key 7.8, three city columns with a dictionary in every block 7.6,
the timestamps 3.6, the key filter 1.5, and the other columns 12.6. The rest of the 50.5 was not measured; an idle tablet keeps up to an
eighth of garbage.

## Cold updates

One server of 128 MiB with 8 times as much data, which gives it about the rows to lead that three have at 30 times.

| Change | Effect |
|---|---|
| Incompressible long strings get pages of 4 KiB, and mostly no attempt to compress | 21.3 to 11.8 KiB read per update, and 42 to 34 us. Compressible ones keep 16 KiB, since scans forward them. |
| No filter for a segment in which lookups usually hit | With the row above: 4.0 to 3.7 read calls. A miss of the page cache counts as two calls. |
| Row groups try no patches or factors on their 80 integers | Those attempts fell from 8% of an ingest's CPU time to about 1%. |
| Keys in a page of their own | A scan that joins 5% of overwrites read 160 MiB instead of 230. |
| A cache below 64 MiB has fewer shards | Not measured alone. An index above an eighth of the cache was decoded again for every 64 keys. |
| A busy tablet's delete vectors are updated after a quarter of new rows, not an eighth | By calculation, 5 instead of 9 joined rows per written row. The joins were 4% of an ingest. |

**Wrong guess.** An updating `Writer` had fallen from 67,000 to 37,000 rows/s, and the bound on bulk tasks was suspected. Its profile
showed copies and checksums of 16 KiB pages, and whole blocks that were decoded for the cache because one batch hit them three times.

**Threads.** Bulk lookups now have a pool of their own at a lower CPU priority, with four threads at least instead of two. One cold tablet
then took 31,000 to 45,000 updates/s at 25 to 31 us, where six had taken 19,000 to 24,000. With mostly cached rows
(`interference.py --row-count 2200000` on 4 busy cores), the `Writer` went from 78,000 to 87,000 rows/s. Another table's get p99 stayed
at 15 ms beside it, and was 8 ms when idle.

Four threads still waited most of the time when each tablet got few keys. With 18 tablets and batches of 200 rows, twelve threads raised 28,000
to 31,000 updates/s to 42,000 to 45,000, and a `Writer` from 32,000 to 56,000. Every task may hold a lookup's whole byte limit, so only flows
with small rows get that many. Their reads queue in front of other tables' cold gets, which was not measured.

**Version columns.** A whole-row upsert or a delete needs only the stored version. If all writes of an evaluation are such, its lookups skip the
other columns, and so the second read.

## At 30 times the memory

`larger_than_memory.py --duration 3`, with three servers and the load on 4 cores of a machine with a load average of 60 to 110. Single runs.
A load leaves 45 to 80 segments per replica, whose merges take over 25 s. Each figure includes the merges that ran meanwhile.

| | 1x | 30x, 25 s after the load, 4 bulk threads | 30x, 75 s after it, 12 bulk threads |
|---|---|---|---|
| Uniform updates per second; us each | 92,000; 21 | 22,000; 73 | 45,000; 47 |
| Their read calls; KiB from the disk | 1.3; 0.5 | 4.3; 23 | 3.9; 13 |
| Read calls of a get, with those of background work | 2.2 | 5.2 | 3.1 |
| First scans after the load, overwrites, a failover and a restart, ns per row | 22, 175, 80, 144 | 64, 271, 243, 88 | 15, 317, 107, 58 |

With `--version-column`, upserts ran at 26,000 per second and 76 us with whole rows, 4 threads and 10 s after the load. With only the version,
12 threads and after 60 s, they ran at 66,000 and 26 us, against 18 us at 1x.

One server with the same leader's share, after its merges had ended, took 25 to 38 us and 11 KiB per update, 2.3 read calls per get, 13 to 18 ns
per scanned row, and 40 to 107 ns while 5% of overwrites were not in its stored delete vectors.

That join has a floor of about 27 ns, by estimate: 12 for the scan, 7 to read 12 bytes of key, 4 to decode them and 4 to probe. Uniform overwrites hit
every block, so only trusting a hash would avoid the keys.

## Not done

- Flushes also write row groups, although merges soon replace their segments. Row groups are about a tenth of an ingest's CPU time, by its profile.
- One tablet at 30 times the memory was not measured.

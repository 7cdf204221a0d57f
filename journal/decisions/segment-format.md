# Memtable and segment layout, and what each tuning step gained

## Layout

- **The memtable is an append-only list**, with a hash index and a sorted index that readers build on
  demand. A skip list was rejected by reasoning: it costs a chain of cache misses per write on all three
  replicas and per row of a scan, while followers need no index until they flush.
- **Blocks have 2,048 rows, but long strings are split into 16 KiB pages**, so that a lookup does not
  decompress a megabyte. The index has two levels, so that a large tablet loads about 100 bytes per
  block and not its whole page list.
- **Every type but strings and wide decimals is a 64-bit integer in an order-preserving mapping.** One
  codec, one min/max and one range kernel serve them all, floats with their NaN and -0.0 included. On
  disk a page is bit-packed, delta, run-length or dictionary coded; in the cache it is a base plus 1, 2,
  4 or 8 bytes per row, which compilers vectorize. These encodings were in the first version, so there
  is no plain version to compare with. A 444-byte row takes 231 bytes, about 205 of them payload.

## Roofline

From separate measurements on the same machine: LZ4 compresses a 390-byte payload in 215 ns and
decompresses it in 48 ns, and XXH3 runs at 40 GB/s. With an estimated 90 ns each for writing the row to
cold memory and for gathering it in key order, and 150 ns in the kernel, a flushed row costs about
0.55 us. A selective scan reads 14 bytes per row, about 1.4 ns at an estimated 10 GB/s per core.

## Steps

`bench/micro/storage_benchmark`, sensor_events, on a shared virtual machine at a load average of 60 to
135. Both builds of a row ran at the same time, three times; figures of different rows are not
comparable. Scans are in million rows per CPU-second.

| Change | Benchmark | Before | After |
|---|---|---|---|
| LZ4 acceleration 4 | Ingest, 24 tablets, us per row | 1.34, 1.38, 1.44 | 1.18, 1.18, 1.28 |
| Prefetch in the memtable | Ingest, 24 tablets | 1.18, 1.18, 1.28 | 1.18, 1.20, 1.27 |
| | Full scan, memtable | 3.6, 4.1, 4.6 | 5.1, 5.4, 5.6 |
| Overlap the misses of cache lookups | Selective scan, 24 tablets | 207, 216, 218 | 240, 244, 264 |
| | The same, 667 tablets of 3,000 rows | 77, 79, 91 | 108, 111, 127 |
| | Lookup, us | 7.1, 7.4, 7.7 | 6.0, 6.0, 6.3 |
| Scans do not cache long strings | Full scan, data larger than the cache | 3.1, 3.2, 3.6 | 4.2, 4.4, 4.9 |
| | Full scan, data fits in the cache | 10.1, 10.8, 10.9 | 5.1, 6.1, 6.5 |
| Reserve the output; read ahead only to the last needed page | Full scan, flushed | 8.5, 9.0, 9.2 | 10.5, 11.8, 12.3 |
| Unpack bits with one function per width | Selective scan, pages not cached | 108, 113, 117 | 141, 142, 161 |
| Power-of-two memtable chunks | Ingest, 2,000 tablets, 128 MiB | 1.56, 1.63, 1.69 | 1.58, 1.60, 1.62 |
| XXH3 with AVX2 | 8 KiB checksums, GB/s | 13.9, 14.3, 14.6 | 39, 41, 43 |

Not caching long strings is a trade: it loses where everything fits in the cache, and wins on tables
of a realistic size, where one full scan would also evict the pages of every lookup.

LZ4 on 16 KiB pages, best of seven:

| Acceleration | Freight payload: ratio, GB/s | Generated JSON |
|---|---|---|
| 1 | 1.90, 1.16 | 2.27, 0.48 |
| 4 (chosen) | 1.89, 1.82 | 2.11, 0.64 |
| 8 | 1.84, 2.20 | 2.02, 0.70 |
| 16 | 1.78, 2.37 | 1.61, 0.88 |

## Wrong guesses

- I expected huge pages to remove much of the cost of flushes and memtable scans, and planned a chunk
  pool. With `glibc.malloc.hugetlb=1` (one run each) ingest went from 1.41 to 1.49 us and the memtable
  scan from 41 to 40 million rows, so the pool was not built.
- Prefetching the memtable's next write gained nothing measurable.
- Scans of small tablets are bound by dependent cache misses in the index, directory and cache
  entries, not by the predicate: 27% of the samples were in the cache's hash lookup.

## Do the tests notice?

Twelve bugs were planted one at a time: a mark ending at the wrong version, marks claiming one
timestamp too many, an exclusive suffix range, an unclamped view timestamp, an unmasked frozen
memtable, tombstones always dropped, a merge losing the first timestamp, history dropped one past the
floor, a snapshot without its floor, no file sync, no checksum, and a merge in a schema newer than the
snapshot's. The model and concurrency tests caught eleven. The last one survived, and now has its own
test.

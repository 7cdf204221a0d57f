# Copies, cold passes and page widths in scans

**Problem.** On a quiet machine, three scan targets were missed, in million rows per server CPU-second:
`scan-flushed` 126 of 150, `scan-flushed-4000-tablets` 71 of 100, and `scan-full` 2.8 of 4.

The figures below are from a 32-core virtual machine on which builds kept 14 cores saturated. The
machine has no cycle counters, so costs are in CPU time. One stored cluster was restarted with each
build on the other 18 cores, with `--threads=3`, and scanned by Python clients for three periods of 1 s.

## Component rates

Stand-alone loops, per row of a full scan (272 bytes on the wire), in files that the page cache holds:

| Work | ns |
|---|---|
| `pread` into a buffer in the processor's cache, from 4 KiB folios | 61 to 77 |
| The same from large folios | 31 to 35 |
| More if the buffer is not in the processor's cache | 15 to 28 |
| XXH3 of bytes in the processor's cache | 6 to 15 |
| `pread`, two checksums and a loopback `send` together | 117 to 187 |
| `pread` and one checksum, then `sendfile` | 103 to 126 |
| `sendfile` alone | 85 |

A loop that only filters one 8-byte column and gathers 10% of it and of two 4-byte columns takes 2.3 to
2.9 ns per row, which is about 6 GB/s. One core gets no more from memory here, whatever it prefetches:

| Prefetching | ns per row, three runs | With huge pages |
|---|---|---|
| None | 2.8, 3.2, 3.4 | 2.4, 3.0, 2.7 |
| One line per 512 bytes of this block (what scans do) | 2.3, 2.8, 2.9 | 2.4, 2.9, 2.7 |
| All of the next block at once | 2.6, 3.4, 3.2 | 2.2, 2.6, 2.6 |
| The projected columns, inside the filter's loop | 2.2, 2.7, 2.7 | 1.9, 2.2, 2.4 |
| That, and one line per KiB of the next block | 1.9, 2.2, 2.4 | 1.8, 2.2, 2.3 |

## Rooflines

| Path | Unavoidable work per row | Limit |
|---|---|---|
| 3 columns, 10% match | 12 to 15 bytes of cached pages at 6 GB/s (2.2 ns). 2.4 bytes are written, checksummed and copied into the socket, at about 0.5 ns each (1.2 ns). | 290 M |
| The same at 1,500 rows per tablet | 5 us of that per tablet, and an estimated 4 us for 40 cache misses in three replicas | 165 M |
| Full scan | 272 bytes, two copies and two checksums (150 ns), and 44 bytes of cached columns to widen (15 ns) | 6 M |

## Steps

| Change | Gain by itself |
|---|---|
| The worker encodes and checksums its response | 8.5% of a full scan left the event loop, but costs 7.3% on the worker: a 2.4 MB page has left its cache too. |
| A cache hint names its entry, and a generation of the shard validates it | Lookups and their locks: 5.9 to 4.7% of the profile at 24 tablets, and 6.5 to 3.4% at 4,000 |
| The merged batch of small tablets is reserved | Its copies: 3.4 to 2.6% at 4,000 tablets |
| These three together | 24 tablets: 95, 99, 97 to 108, 109, 110. 4,000 tablets: 70, 69, 66 to 77, 76, 79. |
| Doubles with up to six decimal places are cached as numerators of 1, 2 or 4 bytes. The stored format is unchanged. | The filter: 18.6 to 11.9%. 24 tablets: 114, 118, 115 to 120, 120, 123. 4,000 tablets: 73, 67, 70 to 77, 79, 78. Other doubles gain nothing, and cost seven tests of 16 values per decoded page. |
| An offloaded write takes 1,024 buffers instead of 128, and a short write waits for the socket at once | The loop's share of a full scan: 16.4 to 13.8%. The rate did not change beyond the noise. |
| A bulk read of a large segment starts the kernel's read-ahead, which caches it in large folios | Reading one file in a scan's pattern: 105 to 32 ns per row when cached, and 0.59 to 0.09 s when not. In a server, `pread` only went from 19.6 to 15.7% of a full scan, since its target is cold. |

| All steps (3d07ce3) | Before | After |
|---|---|---|
| 3 columns, 24 tablets (not consecutive runs) | 95, 99, 97 | 144, 135, 136 |
| 3 columns, 4,000 tablets | 73, 74, 73 | 84, 87, 86 |
| Full scan | 2.64, 2.70, 2.58 | 2.69, 2.86, 2.86 |

The workloads themselves on a quiet machine, e0dc0d7 against ae48d78, one run each on one host:
`scan-flushed` 130 to 148, and `scan-full` 2.94 to 3.22. `scan-flushed-4000-tablets` has no such pair. It
gave 67 on a slower host, where `scan-flushed` gave 120. All three targets are still missed.

## What remains

- **Full scans:** `sendmsg` is 39% (the copy 15%, allocating, zeroing and freeing socket pages 14%), `pread`
  16%, the two checksums 10%, and hand-offs between threads about 12%. Each pass misses the processor's
  cache, since four clients keep up to 256 MiB in flight.
- **4,000 tablets:** filtering and gathering are 26%, sending 17%, and the confirmation round about 12%.
  No other function exceeds 3%.

Variants of the full scan, two runs of three periods each:

| Variant | Range |
|---|---|
| Default: pages of 4 MiB | 2.70 to 2.93 |
| Pages of 1 MiB, and of 768 KiB | 2.26 to 2.84, and 2.02 to 2.47 |
| `tcp_notsent_lowat` of 512 KiB, to reuse socket pages sooner | 2.48 to 2.79 |
| `--offload-threads=0` | 2.90 to 3.26. Not the default, since each page would stall the loop for about 1 ms. |

## Wrong guesses

- Dropping `POSIX_FADV_RANDOM` for bulk reads gave no large folio. A scan skips each block's keys, so
  Linux saw isolated reads. A read of one byte just before the bulk read makes it sequential: 95% of the
  file was then in large folios. Reading whole blocks gave the same, and copies 12% more.
- I expected transfers between cores to explain why a server costs twice the stand-alone loop. Servers
  pinned to one core each gave 2.4, 2.4 and 2.3, against 2.3, 2.4 and 2.3, and servers without offload threads
  2.7, 2.2 and 1.9. So workers do not write to sockets themselves.

## Not built

- **`sendfile`** for stored string pages is the only option that could reach 4 M: it would remove an
  estimated 28%. It needs a frame whose checksum is composed of the stored ones, another path for TLS,
  and a thread that may block on the disk in the middle of a frame.
- **Stored integer pages on the wire** would save an estimated 17% of a full scan. The client's loop would
  decode them, and it already limits the rate. The wire format would depend on the segment format.
- **One confirmation per pair of servers** would save 12% at 4,000 tablets, but changes the safety
  argument of reads. Each server would count its term changes. A follower would count toward a tablet's
  quorum if it confirmed that tablet earlier in this term, and its count has not changed since before
  that. This must be tracked per follower: one that never confirmed may long have had a higher term.

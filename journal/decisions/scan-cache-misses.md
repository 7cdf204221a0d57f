# Cache misses, batches and copies in scans

The unit is million rows scanned per server CPU-second, on a 32-core virtual machine that other work
kept at a load of 30 to 100. Consecutive runs of one build differed by up to 40%, so the totals are
from runs of both builds at the same time.

| Workload in `bench/workloads/dense` | Before (bf1b6d2) | After (5a4b777) | Target |
|---|---|---|---|
| `scan-flushed`, 4 analysts | 155, 136, 146 | 186, 167, 172 | 150 |
| `scan-flushed-4000-tablets`, 4 analysts, 30 s of warmup | 62, 62, 62 | 96, 91, 91 | 100 |
| The same, scan p50 in ms | 209, 135, 152 | 110, 70, 72 | |
| `scan-full` | 3.5, 2.7 | 3.2, 3.2 | 4 |

With their own 8 analysts, the first two gave 118 to 121 and 51 to 55 before; they were not repeated
that way afterwards. "After" also contains the write path's changes of that hour. Peak RSS in
`scan-full` rose from 146 to 167 MiB; it did not rise across c9dd668 alone, and was not traced.

## Rooflines

| Path | Unavoidable work | Limit |
|---|---|---|
| 3 columns, 10% match | A loop that only filters and gathers 20 bytes per row from scattered pages takes 1.8 ns per row (measured). Sending 2.4 bytes at 2.7 GB/s takes 0.9 ns. | 370 |
| The same at 1,500 rows per tablet | 4 us of that, and an estimated 3 us for about 25 cache misses in three replicas | 210 |
| Full scan | 272 bytes are copied from the page cache, checksummed twice and sent: 100 ns for TCP, and an estimated 60 ns for the rest | 6 |
| Point read | Six thread wake-ups in a row, at about 43 us each (half of a TCP round trip) | 0.26 ms |

## Steps

One compacted cluster was restarted with each build, and scanned by 8 Python clients for 2.5 s. These
are single runs, so only large steps are significant.

| Change | 24 tablets | 4,000 tablets | Other evidence |
|---|---|---|---|
| Before | 165 | 50 | |
| 8b30a5b: the parent of a cached object keeps its addresses as prefetch hints | 204 | 74 | One lock per page instead of three. Lookups and locks went from 10.4 to 7.2% of the profile. |
| 6253da6: the last pages of small tablets share a batch | 187 | 96 | Rows per second went from 321 to 592 million. The load generator had spent 58% of its samples in context switches, with one batch per tablet. |
| 3d0422b: prefetch tablets and replicas per request; followers skip `Process()` after a confirmation; the stored size is cached | 182 | 85 | Under `perf`, unlike the others. **No gain was shown.** `GetStatistics` (2.6%) left the profile, and prefetching took its place. |
| 13ddddb: list selected rows through a table, without branches | | | That function went from 5.2 to 2.8% of the profile. |
| c9dd668: send compressed pages from the read buffer | | | Full scans, alternating: 2.71, 2.43, 2.68 to 2.82, 2.89, 2.68. The copy and its page faults had been 13% of the profile. |

## What remains

- **4,000 tablets:** filtering and gathering are 23% of the profile. The confirmation round is still per
  tablet. A peer could instead confirm all of its groups at once, with a counter of its term changes that
  the leader compares with the one from each group's last confirmation. That would save an estimated
  13%, and was not built, because it changes the safety argument of reads.
- **Full scans:** the kernel's copy into the socket is 13%, its copy from the page cache 13% and the
  search of that cache 4%, spin locks (of the page allocator and of wake-ups) 11%, the frame's checksum 9%
  and the page's 3%. Only `sendfile` would remove the copies, and then the client would have to verify
  stored checksums, and TLS would need another path.
- **Point reads:** the six wake-ups are the caller's timer, the client's loop, the leader, a follower, the
  leader and the client's loop. In `point-reads` no key was read from a segment, so no worker is involved.
  The generator's timer had the kernel's default slack of 50 us, which counted as latency. It now has
  none, but at a load of 50 that was not visible (p50 0.51 ms before and 0.54 after). A client that asks
  a follower for its term while it asks the leader for the row would need four wake-ups and no lease. It
  would have to judge quorums itself, joint ones included, and was not built.

## What failed

- **Transparent huge pages** (`thp:always`) first seemed to give 170 against 120. That was the machine:
  run at the same time, the two gave 135 and 136, and at 4,000 tablets 39 and 41, with up to 27 MiB more RSS.
  In the stand-alone loop they gave 6 to 9%.
- **Prefetching whole pages** gave the same 11% in that loop as one line per KiB, so scans prefetch one
  line per 512 bytes.
- **Smaller pages for full scans**, to keep a response in the processor's cache: 4 MiB gave 2.7 and 3.6,
  1 MiB gave 2.5 and 4.0, and 1 MiB with a buffer of 8 MiB gave 2.6 and 3.6.

## Few rows in 200,000 tablets

`customer/scan-few-rows` on 30 servers with 1 GiB each, at a load of 62: p50 19 ms and p99 27 ms, for
400 tablets after pruning. It was not run on its 300 servers.

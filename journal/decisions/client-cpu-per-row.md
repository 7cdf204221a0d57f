# The client's CPU per row

## Method
`bench/micro/client_benchmark.cc` against 3 masters and 6 tablet servers on one 32-core machine, 444-byte rows, data in tmpfs. The CPU time is that of the client process, system calls included. The machine was shared (load average 35 to 160), so wall times mean nothing and CPU times include other processes' cache pressure.

## Where it stands
Three runs:

| Operation | Client CPU |
|---|---|
| Upserts, 24 tablets, 1,000 rows per tablet | 0.76, 0.60, 0.50 us per row, of which encoding on the caller's thread 0.26, 0.23, 0.19 |
| Upserts, 4,000 tablets, 2,000 rows per batch | 2.8, 3.0, 2.7 us per row |
| One-row write | 109, 80, 133 us |
| Point read | 134, 73, 110 us, two thirds of it in the kernel (wake-ups of two threads) |
| Full scan, 24 tablets | 0.41, 0.13, 0.17 us per row |
| Ordered scan, 24 and 4,000 tablets | 0.75, 0.59, 0.73 and 2.1, 1.8, 1.7 us per row |

## Changes
- **Tablet search.** A hash table's partition key equals its tablet's start, so every search tied on the 16-byte prefix and fell back to comparing strings: 21% of the scattered case's profile. With the length in the prefix and the end bound beside it, a batch of 2,000 scattered rows took 7.31, 7.17, 7.56 ms against 7.76, 7.56, 8.06 ms, alternately. That is 6%, far less than the profile suggested: the cache misses moved to the next reader of the tablet. The 24-tablet case did not gain (17.3, 17.9, 17.9 against 18.7, 16.5, 16.6 ms).
- **Aligned attachments.** Scan pages were copied once because they started unaligned in the receive buffer (6% of a profile that included loading the table). The RPC layer now aligns them. It was not measured by itself.

## Not done
The scattered case is cache misses on the queue and the batch that each tablet allocates per write, with no single hot spot. A point read would save a wake-up if the calling thread polled the socket itself, but the core would no longer be single-threaded.

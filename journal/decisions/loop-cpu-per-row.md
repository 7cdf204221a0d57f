# The event loop's CPU time per row

**Problem.** On [real machines](sustained-on-real-machines.md), a tablet server's loop is saturated at 133,000 replicated rows/s.
The goal was to halve its CPU time per row, without changing the order of events. **The result is about 5%.**

**Method.** `sustained/local` gives four servers on one machine the same replicas, rows and requests. It ran in `/dev/shm` with
`memory_limit = "2GiB"` and a preloaded `fdatasync` that sleeps for 2 ms. The figure is the run time of the loop threads, from `schedstat`,
in 12 s that include flushes. Other programs kept the load average at 10 to 180, and moved the same binary between 2.4 and 3.4 us per row.
So two versions ran at the same time on six cores each, and swapped cores for each pair. Single pairs still differ by about 3%.

## The profile

The loop ran for 43% of the time, or 3.2 us per row and replica. An entry has 3.3 rows. No function has more than 6% of the samples.

| Cost | Share of the loop |
|---|---|
| The kernel: `sendmsg` with the loopback's receive path 10.5, `recv` 4.3, `epoll_wait` 3.3 | 20% |
| Applying entries: memtables 5, decompression 3, retry records and results 2.5 | 13% |
| The leader's write requests: compression 3.3, validation 2, evaluation 2 | 12% |
| Receiving Raft messages, with the followers' log records | 8% |
| Sending entries and acknowledgements, without the kernel | 7% |
| Across all of these: the allocator 8.5, `memmove` 5.5, reading clocks 2 | |

The hottest instructions are the first load from a replica's heap memory, and the first atomic operation or failed store forwarding after a copy into
uncached memory. Two suspects were not confirmed:

- **Bookkeeping.** With 512 MiB, after 70 s of flushes and compactions, the loop's time was the same. Completing flushes took 0.7%,
  choosing them 0.4, checkpoints 0.5, starting compactions 0.3, and all timers 3.
- **Scans of all tablets.** The longest busy periods, 35 to 42 ms without a fault and up to 116 ms with a lost server on the overloaded machine,
  were mostly write requests and applies. So they are queues of ordinary work. No change addresses them.

## Changes

Each row is against the version before it. 100 seeds have the same `nyala-simulate --hashes` before and after the changes that were kept.

| Change | Loop time in each pair, % | Verdict |
|---|---|---|
| Followers read 16 messages ahead, where they had stopped at each `AppendRequest`. The leader's state, the log's tail, the next payload and the first proposal are prefetched. `Flush()` prefetches in a pipeline. | -5.3; -0.9; -6.2 | Kept |
| Quorums by insertion instead of `nth_element`; the tail summary in a hash map; no `rep movs` in `Memtable::Append()`; one pass in `ListPeers()` | -1.9; -0.6; -0.5 | Kept |
| The outbox in a vector instead of a deque (ab817880) | +0.8; +2.6; -0.8 | Reverted |
| All three, against the start | -5.2; -7.0; -6.7 | 3.02, 2.90 and 2.57 us became 2.87, 2.69 and 2.40 |
| Prefetching the memtable's free space by the size of the entry | +0.5; +1.5; -3.8 | Not kept |
| On top of that, a pool of large read buffers, and `prefetchw` ahead of the log's batch | -4.9; +1.4; +0.5 | Not kept |
| Reserving 4 KiB for each peer frame | Not measured alone | Not kept: it changed 14 of 100 hashes |
| Link-time optimization | +1.9; +0.9 | Not kept |
| jemalloc's `thp:always` | -2.6; +0.9; -0.8 | Not kept. Page faults fell by 84 to 96%, which may matter where they cost more. |
| Larger thread caches in jemalloc | -2.2; +2.4; -2.9 | Not kept: 15 to 55 MiB more memory |

The two kept changes against the start, at a load average of 110 to 150, gave -5.3, -5.3 and -3.0%, and in three more pairs +17, -16 and +8%.
In those three, one side had 2.7 to 5 times the other's median write latency, and the lower loop time: it was probably starved of CPU, and formed larger batches.

| Loop cores per server, with the two kept changes | Before | After |
|---|---|---|
| `proxy`, 20 s on six cores | 0.087; 0.083; 0.080 | 0.082; 0.083; 0.077 |
| `dense-light`, without its fault | 0.046; 0.043; 0.048 | 0.046; 0.041; 0.048 |

## What failed

**GCC removed the new prefetches.** The first version gained nothing, and `PrefetchGroup()` had compiled to `ret`. A function whose only effect
is `__builtin_prefetch` can count as having none. `PrefetchBytes()` now has an empty `asm volatile`. The older callers were not affected.

**Stalls move.** Building a `Version` on the stack, to avoid a load of its bit fields, made the copy from the stack wait for the previous row's
stores instead. Likewise, the prefetch instructions now take much of the time that the loads took.

## Next

Small changes will not halve this profile. These would change the order of events or the threads, and none was tried:

1. Fewer passes over a replica for each entry. A leader processes it for the proposal, for up to three acknowledgements and for a tick, and a follower for the entry and for its commit.
2. The leader applies its own command from the proposal, without decompressing it: about 1%.
3. [Several hosts in one process](one-event-loop.md), each with its own loop. That is the only option here that doubles the capacity.

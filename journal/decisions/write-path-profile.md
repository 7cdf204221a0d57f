# Where a `freight` row's CPU time goes

`dense/freight` at 250,000 rows/s in `/dev/shm`, on a shared virtual machine. A row costs 6.7 to 7.4 us on each
replica, and a log entry has four rows on average. Shares of `perf` samples in the tablet servers:

| Cost | Share |
|---|---|
| Waking threads and sockets (`_raw_spin_unlock_irq*`, `finish_task_switch`) | 16% |
| LZ4, in both directions | 7% |
| jemalloc; see [allocator.md](allocator.md) | 6.5% |
| `memmove` | 4% |
| Any other function | Below 2%. Most are the first access to a tablet's state. |

**The leader prefetches the tablets of a request,** 16 at a time: the tablet, its replica and the writer's retry
record. The functions from the tablet lookup to the proposal fell from 2.4% of the samples to 1.7% (one run
before, two after). That is below the noise of the total.

The total follows the batch size more than any function: 6.7 us at 205 rows per log sync, 6.8 at 182 and
7.4 at 116. So a comparison of two versions means little unless that figure is equal.

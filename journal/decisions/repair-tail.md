# The end of a repair

**Problem.** [On real machines](sustained-on-real-machines.md), 1,925 of 2,000 tablets were finished after 10 s, and the other 75 took 13 s more.
Meanwhile the logs grew to 20 GB. The guess was that the largest tablets start last, or wait for a catch-up or a slot.

## The cause: slow receivers

The samples of that run, by receiver:

| Receivers | MB in the first 10 s | In the next 10 s | After that | Tablets after the first 10 s |
|---|---|---|---|---|
| Six | 851 to 899 | 0 to 31 | 0 | 0 to 8 |
| The seventh | 502 | 330 | 86 | 37 |
| The eighth | 556 | 325 | 18 | 23 |

The master gives every receiver the same bytes within seconds, and two of them received at 35 to 60% of the others' rate. Replacements finished
in the same samples as their copies, so catch-up is not the cause. In the second period, those two spent 1 s of 10 in copy workers, and their disk rates
were 180 MB/s, so they waited for chunks. The likely limit is the [delay window](delay-window.md), whose round trips include both saturated loops. It has no metric,
so that is not shown. The local kernel has no `netem` to reproduce it with processes.

The full-size run has no such tail for most of its time. It copied 370, 380, 200, 210, 100 and 30 MB/s in successive periods of 10 s. Its count of
tablets misleads, since the workload gives most bytes to about 15% of the tablets, the newest range and `shipments`.

## Options, in the simulator

A temporary test ran nine `ListCluster` servers with 2,000 replicas on the lost one, a hundredth of the bytes, 400 writes of 1 KB a second in proportion to
the tablets' sizes, and a repair after 30 s. Receivers got equal bytes, and the tablet limit of a saturated loop. Each cell has the same three seeds.
`freight` has the sizes above, and `Pareto` has a shape of 1.25 and a ratio of 100 between the largest and the smallest. *Mean* is the time until a tablet has three voters.

Each download is limited to 160 KB/s by its round trip, on links of 2 MiB/s:

| Variant | `freight`: repair, s | Mean, s | `Pareto`: repair, s | Mean, s |
|---|---|---|---|---|
| By tablet ID, as before | 21.9, 21.2, 21.3 | 4.1 | 34.2, 32.9, 30.2 | 10.3 |
| Four downloads for each source, not two | 21.2, 21.2, 21.3 | 4.1 | 33.5, 33.0, 30.1 | 10.3 |
| The source serves the largest first | 20.4, 20.3, 19.8 | 11.5 | 31.0, 27.2, 23.6 | 15.1 |
| Only one that has a quarter of the request's bytes | 19.9, 20.5, 20.7 | 8.3 | 23.1, 24.1, 24.3 | 12.3 |
| **Only one that has half of them** | 21.6, 21.9, 21.4 | 4.4 | 23.9, 30.1, 24.6 | 11.1 |

The slowest write took 0.17 to 0.22 s in all of these runs. Two other networks:

| Network and sizes | By ID: repair, s | Largest first | Half of the bytes |
|---|---|---|---|
| Saturated links of 1 MiB/s, `freight` | 29.3, 28.8, 30.4 | 29.9, 31.5, 27.8 | Not run |
| The same, `Pareto` | 32.0, 33.4, 29.7 | 29.3, 30.9, 29.0 | 31.7, 30.7, 28.7 |
| Two receivers have half the link rate, `freight` | 29.4, 28.5, 28.1 | 29.0, 28.9, 28.0 | Not run |

The last row reproduces the real curve: 96% of the tablets after 17 s, and the rest 11 s later. **The guess was wrong: no order shortens that.** Largest first only
hides the tail, by leaving the small tablets with two copies almost three times as long.

**Choice.** The source starts with a tablet that is larger than the rest of the request together. That gains a fifth with a few very large tablets, and costs
under a tenth of the mean. The source knows the sizes and could already postpone any tablet, so no message changes. It sees only the 32 to 128 tablets of a request.

On the saturated links, the slowest write took 1.1 to 2.5 s with every order. In one such run, with four downloads for each source, leaders cancelled four replacements, which a
master would have repeated. The reason was not traced.

## A copy pinned the lost voter's entries

On real machines, each log had 1.6 GB before the repair began, and 2.8 GB at its end. A leader keeps the entries that the lost voter lacks, up to the log's limit, which falls with
the free space. But a tablet with a copy was exempt from that limit with *all* of its entries, including those of the repair delay. A copy always includes the entry that added
its member, so the exemption now starts there.

| Limit of the eight logs, MB | Peak before, MB | Peak now | Repair before, s | Now |
|---|---|---|---|---|
| 201 | 357, 362, 365 | 206, 203, 207 | 21.4, 21.7, 21.3 | 20.9, 21.1, 21.8 |
| 336 | 451, 444, 454 | 336, 336, 336 | 20.9, 20.7, 21.5 | 21.4, 21.2, 21.8 |

No copy was repeated, and the slowest write stayed below 0.19 s. Below its limit, the log grows as before.

**Rejected, not built:** releasing the lost voter's entries when its replacement starts. A server that returns a little after the repair delay catches up from them, and its
unfinished replacements are cancelled. Without them it would need a copy of every written tablet, also when a second failure makes it necessary for a majority.

## The segment count

Read from the samples and the code; nothing was changed. Before the fault, all four compaction jobs of a server were running, but used 0.3 to 0.6 workers and wrote
30 to 45 MB/s. So they wait for `CompactionPacer` or the worker limit, not for the disk. The pacer accelerates only when a tablet has 24 live segments, which would be 48,000 on a server,
and it allows a quarter of its rate beside copies. Of 38,000 segments, 36,000 belonged to the event table, whose replicas mostly get only late rows.

Serving their small merges first would remove more segments per byte. But at that pace it would take the bytes from the busy tablets, which the scans read, and rewrite the
small tablets more often. That needs alternating `steady` runs on a quiet machine, which was not available.

## Next

1. Export the delay window's size and base, and find why a busy receiver gets 5 MB/s from each source.
2. Let the master keep repairs queued while their receiver has a backlog of bytes, so that faster receivers take more.

# Write latency during a repair

**Problem.** In `dense/kill`, write p99.9 in the repair was 2.2 to 2.6 times that before the fault. The
suspects were the sources' flushes, page faults, log syncs behind extent writes, and long loop iterations.

**Measurement.** A temporary patch logged, for each 100 ms and server, the loop's busy time, longest
iteration and page faults, and the log's sync times.

- It is not the disk. With the data in memory, the ratio was higher still. On a quiet machine, syncs
  averaged 0.5 to 3 ms in the repair, against about 1 ms before it.
- It is queueing at the loops. They are 70% busy before the fault and 75 to 80% after it, and reached 100%
  while all 2,000 copies ran at once.
- In a profile of saturated loops, receiving, checksumming and faulting in the copies' bytes took about 12%.
  Configuration changes and installations were not among the symbols that grew most.
- A backlog feeds itself: the duplicate check walked a tablet's proposals in flight, which took 1% of the
  loop before the fault and 6% in the repair.
- At all times, about a quarter of the loop was cache misses on the way from a replica to its memtable.

## A busy receiver starts 250 tablets per second

The byte rate does not limit this repair: each server receives 113 MB. A lower one would slow the repair of
large tablets, and a fixed tablet rate would slow that of an idle cluster (0.4 s). So the limit applies only
while the receiver's loop is over half busy, in copies of 16 tablets. With the default `--copy-rate`, it
binds only for tablets below 0.8 MiB.

`dense/kill` at 400,000 rows/s on a quiet 32-core machine, alternately. All four runs have the prefetching
below.

| | Write p99.9 before and in the repair | Ratio | Repair |
|---|---|---|---|
| Paced, first run on the machine | Output lost; 180 ms | | Output lost |
| Unpaced | 47 and 117 ms | 2.5 | 1.35 s |
| Paced | 51 and 84 ms | 1.6 | 2.41 s |
| Unpaced | 42 and 97 ms | 2.3 | 1.02 s |

On a shared machine at 300,000 rows/s, two pairs gave ratios of 4.9 and 2.2 paced, and 8.2 and 4.2
unpaced. The p99.9 of a repair is among its two slowest writes, so single runs vary that much.

Those paced runs fell short of the nominal rate, because each late timer delayed all later copies. Up to
20 ms of that is now made up. The source also computes a chunk's frame checksum on its worker. Neither was
measured alone.

With both, on the shared machine at 300,000 rows/s, `silent-loss` repaired in 2.7 s with a ratio of 3.5. With
`--copy-rate 12MiB`, `kill` copied 383 MB in 7.2 s, which is 84% of five sources at that rate.

**Cost.** The repair takes about a second longer under load, and 4 s for a server that receives 1,000 small
replicas.

## Prefetching for the apply step

The flush of the replicas takes them in groups of 16, and advances the pointer chains of a group together:
replica; entry and tablet; payload and store; memtable and retry record; the memtable's free space.
`dense/freight` at 300,000 rows/s, one profile each, in ms per second over six loops:

| | Without | With |
|---|---|---|
| Processing replicas, with the prefetching | 1,194 | 837 |
| The whole loop | 3,516 | 3,153 |
| Rows per server CPU-second | 49,100 | 51,700 |

Its effect on the ratio was not measured alone.

## Tablets in progress, after witnessing

`dense/kill` at 400,000 rows/s on a 32-core machine, just before `3f630ea`, in turn. The worker limit allowed up to 1,024
tablets in progress per receiver.

| Variant | Repair, s | Write p99.9 before; in the repair; after, ms |
|---|---|---|
| Without disk pacing | 7.0, 5.9, 10.4 | 70; 942; 178, and 103; 1,819; 672, and 83; 3,604; 2,556 |
| With it | 3.5, 8.4, 2.9 | 125; 174; 86, and 51; 3,441; 101, and 96; 164; 40 |
| With it, and 16 tablets in progress | 4.2, 5.0, 2.1 | 49; 164; 154, and 63; 190; 98, and 38; 86; 145 |

Fewer tablets were no slower, and avoided the overload. So their number now follows the idle time of the loop,
which the worker limit does not see. In a profile, no function of the copies was among those that grew most.
Five servers barely hold this load: after the repair, p99.9 is often twice that before the fault too.

That rule was measured only on a machine whose virtual CPUs waited 135 to 500 s per run for their host. Repairs
took 10.2, 4.1, 4.4 and 9.3 s, with ratios of 8.8, 7.3, 3.4 and 4.8. A fifth run was overloaded before its fault,
and requests failed. **Neither target is shown.**

## Copies were limited twice

**Roofline.** `steady/silent-loss` copies about 4.3 GB. Its one disk takes 0.9 to 2.3 GB/s, of which the logs, flushes and compactions use 0.6.
Reading and writing each byte once so takes at least 5 s. Each server's write rate, 130 to 250 MB/s for all of its background work, allows about 8 s.

**Measurement.** Metrics every 0.5 s, and the phases of each download, in `steady/silent-loss` with the fault after 50 s.

| Suspect | Finding |
|---|---|
| The master's rounds | All 2,000 replacements started within one sample. |
| Waiting for the source's flush; the syncs of a file | 20 and 33 ms of a download's 620 ms |
| Installations and the loop | 20 us for each tablet. In a profile, receiving the bytes grew most. |
| The network's delay window | A minimum of 1 MiB changed nothing: 3.68 against 3.69 s. |
| **The worker limit** | It fell to about one worker for all reads and writes of a server, at 8 ms per MB. The rate fell from 590 to 160 MB/s. |

A worker's time includes its waits for the disk and for the byte rate. Both limits follow the same log syncs, so each slowdown counted twice.
The lower bound of the worker limit now follows the loop's idle time, up to 4. With a fixed 4, a repair of 1.05 GB took 3.7 s instead of 5.8 s
on a shared machine with a load average of 50 to 70. Its peak was then the byte rate.

The byte rate has a floor of 8 MiB/s, which a failing disk may not reach. So the bound also keeps the chunks in flight below 100 ms, by their recent
peak, and starts at the group's own. **Wrong guess:** a stall of 5 s on the 0.5 MiB/s disks of `OverloadGoodputTest` prompted that rule, but occurred
without the added workers too.

With the bound by idle time alone, alternately on that machine at a load average of 80 to 100, 0.97 GB took 4.2, 4.8 and 3.4 s, against 4.3 and 5.6 s.
The loops were starved there, so that is no clear gain. The write p99 in the repair was 227, 500 and 250 ms, against 299 and 557.

## Catch-up from a cold log did not end

Once full log files left the page cache, two repairs of `steady/silent-loss` were unfinished after 90 s, although every byte had been copied.
The cause was read from the code, not traced. A tablet caught up only if it applied no entry during a read of the log, since that entry
needed the next read. And all tablets shared the reads, so slow ones could gain on none of them.

The leader now keeps those payloads until the read ends, up to one peer window for each tablet, and a tablet whose backlog exceeds a round stays first.
`CatchUpReadsNoEntryThatIsAppliedDuringItsLastRead` needs one read instead of four. The turns have no test of their own: a first one, with 30 tablets on a slow
disk, passed without either change.

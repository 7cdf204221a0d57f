# A change stream from the stored versions

## Problem

Following a table meant polling `scan_changes`, which gives only each key's last state: a user saw 142 of 424 status changes. Each
poll also fences every tablet, and passes over its whole memtable. A standby cluster needs every version, a point up to which
its copy is complete, and a way to resume. The targets are 100 ms at p99 at 400,000 rows/s, and a fifth on the writes' p99.

## Where the versions come from

Only the chosen design was built. The others failed a requirement on paper.

| | The shared log | The stored versions (chosen) |
|---|---|---|
| A consumer that is an hour behind | The log holds seconds to minutes. It is pinned, or a second path reads the storage anyway, as CockroachDB's catch-up scans do. | The same path, for as long as the history retention |
| A repaired replica, or a child of a split | Has no entries from before its copy or split | Has all versions |
| Position | An index in one group's log, to be translated at each split | A timestamp and a key, valid on any replica or descendant |
| Work per row of a current stream | Find the entry, decompress it, transpose its rows | Transpose rows that the apply has just written |
| Work per row of a late stream | Sequential | Also decodes the timestamps of unchanged rows in merged segments, once per window |

The log would be a second path whose only gain is in the last row, where it is no longer available.

**Deletes.** Flushes and full merges drop tombstones, and history segments have none without a version column. Keeping them would have
been a new format, and would leave old data without them. They can be inferred instead: a history row's end, and a live row's first
timestamp, prove a change, and a change at which no row begins is a delete. What cannot be inferred is a delete of a key without
a row, which no snapshot can see. So such a delete is optional.

**Paging.** Segments are sorted by key, so pages by time would read every block for each page. A *window* of time is paged by key and
timestamp instead; the timestamp lets a page end among the versions of one hot key. A window ends at a live segment's boundary once it has
the size of the history segments that overlap it, because each window visits those again. In a memtable, a window is one page. A
sparse index finds its start. The first reader builds that, so writes do not pay for it.

## Idle tablets

A resolved timestamp needs a fence, which is a quorum round of each tablet. Rows do not: applied entries are committed, and nothing can
commit below the last of them.

| Option | Verdict |
|---|---|
| Fence all tablets at each poll | 50 rounds a second for each idle tablet |
| A session on each server, which pushes rows | State and buffers per consumer, and a second implementation of routing and retries |
| One fence per pair of servers, valid while neither has changed a term | The only way to make idle tablets entirely free. It changes the safety argument of fences and witnesses, so it was left for a change of its own. |
| **A watch that names the changed tablets, unfenced reads of those, and a fence of the others each 200 ms** | Chosen. The watch is a hint, so its loss costs one interval and never a row. Reads are ordinary tablet calls, with the client's hedging. It costs one more round trip than a push. |

The default interval grows by 50 us per tablet, which bounds the fences at 20,000 a second for each consumer.

## Consumers

Dividing by tablet or by bucket is not stable: tablets split, and a range that is added again may have another bucket count. A consumer
has an interval of the 32-bit hash. Buckets are intervals of the same hash, so it reads only its own, and servers filter the two at its ends.

## Cursors

A cursor of only the resolved timestamp would repeat rows, and would not advance during a long catch-up. An exact one has a position per
tablet with rows above it. Encoding that for each batch is quadratic in the servers, so cursors share a chain of updates and are encoded on demand.

## Ranges

The hazard is a range that is dropped and added again: its new rows must follow the drop, and its old rows must not.

- A span is bound to a tablet only while the location cache is not ahead of the description that the stream has delivered.
- Its first read is fenced, so a deposed leader of the old range cannot answer it.
- A provisional drop's timestamp still rises, so a cursor could not tell whether it was delivered. The stream waits for the final one.
- The catalog merges expired drops into one record that also covers live ranges. Delivering that would delete good rows from a copy, so the
  record is now marked, and a stream that has not passed it fails.

## Forced recoveries

The catalog records recoveries, but asking it before each advance would stop every stream while the masters are down. The rebuilt tablet
stores the time instead, and its children inherit it. A stream compares that with its *first* start timestamp, which the cursor keeps. Its
position would do only if no lost server's clock was ahead of the survivor's. A recovery that lost nothing also fails the stream, since nobody can know that.

## Measurements

`bench/storage/change_stream.py --period 3 --row-count 1000000`, on a machine with a load average near 90 on 32 cores. The noise exceeds the stream's
effect on the writes.

| Batch, keys, tablets | Rows/s | Change p50, p99 in ms | Write p99 alone; with a stream, in ms | Catch-up, rows/s |
|---|---|---|---|---|
| 1,000, uniform, 48 | 260,000 | 25; 45, 51, 52 | 60, 55, 54; 51, 58, 58 | 860,000 |
| 2,500, uniform, 48 | 350,000 | 33; 69, 77, 84 | 81, 106, 121; 80, 88, 107 | 1,180,000 |
| 4,000, Zipf, 600 | 250,000 | 42; 81, 92, 84 | 105, 110, 111; 117, 129, 99 | 790,000 |

Those catch-ups ran while the load's compactions did. On 2.2 million settled versions in 12 tablets, one consumer read 2.2 to 3.6 million a second, for
0.8 to 1.1 us of server time each. The profile is flat: copies 8%, and the sort of the references 10%. A block that straddles a page's end is decoded
for both pages, which is the next thing to remove. A link of 30 ms was not measured; it adds one and a half round trips, and up to one more.

## Mistakes

- The time index and its mutex were first members of `Memtable`. Their 64 bytes broke the memory bound of a trickling tablet, so they moved into the scan state.
- A read that waited for a worker held its memtables, and writes wait for that memory. It now has replaceable contents, like a scan.
- The Python binding kept an interrupted *wait*, but lost the batch if a signal handler raised while it was converted. An independent tester's 12
  interruptions lost 12 rows. The binding now keeps a batch until the next one is requested.
- The simulator caught both planted bugs in rows within two seeds: no inferred deletes, and no cursor entry for the right child of a split. Two in ranges
  have short windows: it caught no wait for the catalog in the 55th seed, and binding to a newer cache in none of 60. Each now has a unit test that fails with it.

# Rolling ranges, and bucket counts per range

## Which clock may drop data

A drop cannot be undone, so one wrong clock must not cause it.

| Option | Why not |
|---|---|
| The leader master's wall clock | One wrong clock drops the table. |
| The hybrid timestamp of the catalog entry | It is the maximum of every clock that the master has heard of. It is bounded by the peers' median, which a single master does not have. |
| A majority of the masters' clocks | A cluster may have one master. |
| The newest row's time | One row from a sensor with a wrong date drops the table. |

Heartbeats now carry each tablet server's raw wall time. A range expires at the lower of the leader master's
time and the time that a majority of all tablet servers have reported; a silent server counts as not having
reached it. A stale report only delays a drop. Additions use the median instead: with the minimum, one slow
master would add nothing, and writes would be rejected. In the simulator, three masters and one of three
tablet servers at +24 h dropped nothing early, and masters at -24 h still added ranges.

An addition and a drop are two operations. As one, a cluster that is too full for new tablets would never
drop the ranges that fill it.

## Routing when ranges differ in their bucket counts

A partition key starts with the bucket, so a client needs a range's count before it can look up a tablet.

- Putting the range first, or the whole hash in place of the bucket, changes the bounds that every replica
  stores.
- Taking the counts from the table's description leaves two caches that can disagree. A key from a stale
  count can lie in a live tablet of the new range, or in a gap that a lookup then proves empty.
- Chosen: each locations response carries the steps of the count, which is one entry for most tables. Rows
  are encoded with the hash, and get their bucket when they are routed.

Two consequences were not obvious. The last tablet's interval used to be unbounded, which overlaps the higher
buckets of another range, so it now ends with its bucket. And a range that is dropped and added again moves a
key to another bucket, so a client holds back the whole range, not one partition, until the queues of the old
tablets are empty.

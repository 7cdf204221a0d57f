# The leader resolves writes to full rows

**Problem.** Insert, update, partial upsert and increment depend on the existing row, which may be on
disk. The loop must not block, and all replicas must reach the same outcome.

**Options,** all rejected or chosen by reasoning, not measured against each other:

1. *Every replica evaluates at apply.* Three reads per write. Apply becomes asynchronous, and a
   restart reads segments for every replayed update.
2. *Blind deltas in the memtable, merged at flush and scan.* No read for partial upserts, but insert,
   update and increment still need one for their outcome. Every scan of recent data would have to
   join deltas to base rows, which is the analysts' main query.
3. *The leader evaluates, and logs full rows with the outcome.* One read. Followers and replay never
   read, and storage holds only full rows and tombstones.

**Choice: 3.** Its price is log volume: a 20-byte update of a 444-byte row logs 444 bytes. It also
makes a new leader wait for its first commit before it evaluates anything, which is one more round
of syncs in a failover.

## Small requests that name large rows

**Problem.** The price above has no bound in the request's size. An increment of about 20 bytes reads
and logs a row of up to 32 MiB. The leader read the existing values of its whole queue before it
evaluated anything, so 140 increments of 1 MiB rows held 140 MiB, and a full batch could hold any
amount. The rows past 64 MiB of output were then rejected, although the user had sent a few kilobytes.
A get read all values from segments before it checked its own limit. Both were found by reading.

**Options,** compared by reasoning:

1. *Several log entries for one write.* The retry record would need a state for a write that is partly
   logged, and a new leader would have to continue it. That changes the stored format.
2. *The client sizes batches by the rows' size.* It does not know that size.
3. *The leader applies a prefix, and reports the rest as deferred.* The outcome is an ordinary list of
   row errors, so a retry gets the same answer. The client puts the deferred rows at the front of the
   tablet's queue, and they leave under a new sequence number. A suffix keeps the order per key.

**Choice: 3,** with `max_merged_bytes` per request (32 MiB, or a quarter of the write budget), divided
among its tablets by their bytes. The first value of the first write is always read, so every write
makes progress. What evaluation adds counts against the write budget until the write is answered.

- A deferred row is stored as `INVALID_VALUE` with an empty message, so the format keeps its version,
  and release 0.1.0 reads it as a rejected row, which is true as far as it goes.
- The first draft deferred for every client. A 0.1.0 client would then have reported rejections for
  batches that used to succeed, so the request now says whether the client resends.

**What remains.** Each round resends, validates and looks up all remaining keys, so the work on keys is
quadratic in the number of rounds. Requests are admitted by their own size, so many that start their
segment reads at the same moment can each hold their limit before admission sees it.

Gets had the same two faults: 128 MiB per read and no bound per request, and an error past it although
the manual promised no limit on `get_many`. A result now covers a prefix of its keys, within
`max_get_response_bytes` per request plus one row per read. The client continues with twice as many
keys as were answered, so its work stays linear. Deferred writes could use the same window, and do not
yet. In 600 simulated seeds with both limits shrunken, 335 deferred rows and 354 split a get; none failed.

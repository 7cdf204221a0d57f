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

# Retry records live in each tablet, and are pruned lazily

**Problem.** Every replica stores one record per applied write, up to 200,000 a second on a server. A
watermark frees a writer's records in all tablets at once, while a snapshot needs all records of one tablet.

**Options,** chosen by reasoning and not measured against each other:

1. *A table per writer.* A watermark frees records at once, but a snapshot or a deletion must search all
   writers, or every write must maintain a second index.
2. *A hash table per tablet, and watermarks per server.* A record is dead as soon as the server's watermark
   or floor covers it. The table is pruned when it has doubled, and by a sweep every 2 s while there are
   writes. An idle tablet allocates nothing.

**Choice: 2.** In a profile of `dense/freight` at 100,000 rows/s, adding records was 1.9% of the loop's
samples and the duplicate check 1.8%, which includes 1.0% for validating the rows.

**The floor follows writers, not the clock.** A floor of "now minus 10 minutes" would expire every write in
flight when a clock jumps forward. Instead a writer is forgotten after 10 minutes of monotonic idle time,
and the floor rises just above that writer's highest issue timestamp.

**Replicas do not compare decisions.** Watermarks differ between servers, so a follower that checked for
duplicates could disagree with its leader. Only the leader checks, and followers apply what it logged.

**Evidence that the tests can fail.** Four faults were planted one at a time, and `tserver_test` caught
each: no records in snapshots (2 tests), no shared state in checkpoints (2), evaluation that ignores
unapplied proposals (1), and scans without a fence (2).

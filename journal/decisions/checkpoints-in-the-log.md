# The shared log is the only mutable file

**Problem.** Each replica has a manifest (segments, log position, configuration, retry records) that
changes at every flush, compaction and copy. Creating or flushing 2,000 replicas must cost a few
syncs.

**Options,** compared by reasoning:

| Option | Why not |
|---|---|
| A metadata file per replica | 2,000 writes, renames and syncs; at 0.38 ms per appending sync, 0.8 s for one round |
| A second shared log for manifests | Two logs whose order matters: a vote in one, the checkpoint that voids entries in the other |
| Checkpoint records in the entry log | Idle replicas pin old files, so their records must be rewritten forward |

**Choice: checkpoint records in the entry log.** One order covers votes, entries, copies and
deletions, so an installed copy is atomic by being one record. Data files are immutable, and a file
that no checkpoint names is garbage. Rewriting forward happens only when it frees four times what it
writes.

**Mistakes caught while writing it.**

- *Replaying "an entry removes all later ones" breaks rewriting.* A crash in the middle of rewriting
  an uncommitted tail would cut acknowledged entries. An entry with the same index and term is
  therefore a no-op.
- *"Keep the suffix if the entry at the checkpoint's index matches" cannot be replayed,* because that
  entry's file may have been released since. The checkpoint records the last valid index instead.
- *A size limit alone can loop:* checkpoints grow the log, which triggers checkpoints. The limit is at
  least eight times the bytes that a full rewrite takes.

**No entry cache.** The first plan kept applied payloads in a bounded cache for lagging followers.
Payloads are slices of 1 MiB frames, so the accounting would have been wrong by the frame size. An
applied payload is now released at once and read back from the log's page cache if a follower needs
it. Only its 64-byte location stays in memory, until every member has the entry.

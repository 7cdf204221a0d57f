# A start after writes that stored no rows exceeded the memory limit

**Found** by a model that tested the documented limits and wrote none of the code.

**Symptom.** A server that ran in 18 MiB, with a limit of 256 MiB, took up to 950 MiB in every start after millions of ignored or
rejected writes.

**Cause.** The replay holds every entry that no checkpoint covers, at about 170 bytes for one of 50. Only full memtables and 768 MiB of
log caused checkpoints. These entries add nothing to a memtable, and the log's size does not follow the memory limit.

**Fix.** Each replica counts what a replay would hold of its entries. `Checkpointer::LimitReplayBytes` checkpoints the largest
replicas at three eighths of the divisible memory, whatever the entries contain. A start counts what it has replayed, so a log that is
too large for the current limit is cut at once. The replay also frees the slots of the entries that a checkpoint supersedes.

| Option | Verdict |
|---|---|
| Lower `max_unflushed_log_bytes` with the limit | Rejected by reasoning: it would have to assume the smallest entry, and so flush large writes four times as often |
| Keep only locations in the replay | Rejected by reasoning: a location takes 64 bytes, which is more than such an entry |
| Apply during a second pass over the log | Not tried. It would also bound the first start on a log of release 0.5.0, or after the limit was lowered. Salvage, quarantine and export share the replay's result. |
| **Count the replay's memory while running** | Chosen |

**Tests.** `RestartMemoryTest.*`.

**Result.** After two million ignored writes, a start peaks at 101 MiB of 256, and at 32 MiB of 64. These are the kernel's peaks; no cap was applied.

**Cost.** None was seen with two million one-row writes that store their rows, at 256 MiB: the memtables filled first, so both versions had 65 flush
jobs and 84 merges (one run each).

# A follower's backlog took its server's memory

**Found** by models that tested overload and storage and wrote none of the code. A server that lagged as the follower of one
table stalled the writes of the tables that it led for 2 to 6 s. Another, catching up on compressible rows, took several
times its memory limit.

**Cause.** Followers could fill the memtables to 125% of their budget, but the server's own clients were admitted only below
100%, or 125% for small writes. The limit for followers was also only flow control, whose window counts compressed bytes and
is sized by the sender's memory. Everything that had arrived was applied: 46 MB against a budget of 14 MB.

**Fix.**

- Above 125%, a follower logs and acknowledges entries but does not apply them, and returns no credit until it has. It refuses
  no append, so a majority that needs it still commits. `IsolationTest.FollowerAppliesCompressedBacklogWithinItsMemoryBudget`.
- Writes are admitted over the budget while the tablets that the server leads hold under a sixth of the memtables, and those
  are flushed early. `IsolationTest.FollowerBacklogLeavesMemoryForTheTabletsThatAServerLeads`.

The other table's longest write fell to 0.03 s, and the catch-up peaks at 176 MiB of 256.

**Failed attempts.** The leaders' share alone left stalls of up to 2.9 s, and deferring only compressed commands 1.9 s: the
sender's window still took the memtables past twice their budget, where the share ends. Asking leaders to skip a full
follower, as for a full disk, was not tried: equal servers reach their budget routinely, and would lag for good.

**Cost.** The memtables can reach 150% of their budget. A scan of such a follower waits for a flush.

## An elected follower

It applied its deferred backlog at once. On real servers, one with a limit of 256 MiB and 1.4 GB of compressible rows to apply
peaked at 1,044 MiB.

**Fix.** A new leader defers the commands of earlier terms while the memtables exceed twice their configured budget. The same case
peaks at 229 and 238 MiB. `IsolationTest.NewLeaderAppliesCompressedBacklogWithinTwiceItsMemoryBudget`.

**Cost.** The tablet is unavailable until the flushes have taken the backlog: the first write ended after 2.4 and 2.6 s instead of 1.9 s.

**Rejected on paper.** With the followers' threshold, a failover under load would often wait for a flush. The first version
used twice the *current* budget, which `MemoryLimiter` cuts to a fifth. That is below what the memtables routinely hold, so it had
the same fault.

**A full disk.** No flush may end there, so the first fix still applied everything. A leader no longer needs to have applied its no-op in order
to hand over, so that exception is removed. If no other replica can take over, the tablet waits for disk space. The alternative was a server
that a container's cap kills after each election, with all of its other tablets. `IsolationTest.OnlyLeaderWithAFullDiskLeavesItsBacklogInTheLog`.

# A stalled log collector turned the loss of one server into an outage

**Found by.** An independent model review, with `blocked_stderr_stops_failover`.

**Symptom.** With full pipes as their standard error, both survivors hung when a third server died, and a write failed after 15 s. It now takes 8 ms.

**Cause.** The logger wrote on the calling thread, usually the event loop. A quiet server logs nothing until a peer fails.

**Fix.** A thread writes the lines from a queue of 1 MiB. Further lines are dropped, and a warning later gives their number. A caller still waits for its line,
but for at most 2 ms in 100 ms, so that an abort or a kill rarely loses one. An exit waits until the output has made no progress for 2 s.

Non-blocking writes were rejected by reasoning: `O_NONBLOCK` would also change the descriptor of the parent process, and does nothing for a file on a stalled disk.

**Test.** `StderrLoggerTest.FullPipeBlocksNoCallerAndDroppedLinesAreCounted`.

**Cost.** One thread, from the first line on. Audit lines are dropped like others. If that thread cannot start, the caller writes the line.

# A Flink checkpoint completed after a failed write

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** `flink_checkpoint_passes_failed_write`: on a busy machine, a restarted job skipped the rows of a write
that had failed, and succeeded.

**Cause.** `Writer` throws a failure once. If the buffer timer got it, Flink cancelled the task asynchronously, and
a checkpoint that was next in the mailbox flushed without an error.

**Fix.** The sink keeps a timer's failure, and throws it from every later `write`, `flush` and timer.

**Tests.** `NyalaSinkTest.failureInTimerAlsoFailsTheNextCheckpoint`.

**Cost.** None.

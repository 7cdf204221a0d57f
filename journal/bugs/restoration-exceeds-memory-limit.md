# A replica that was being restored kept every new write in memory

**Found** by a model that tested storage and wrote none of the code. One extent file was truncated, and its tablet took
15 MB/s during the copy. The server grew to over 380 MiB, with a limit of 128 MiB.

**Cause.** A corrupt replica does not apply while its copy runs, since the copy must not be older than its applied index.
It went on logging entries, and a payload is released only once it is applied.

**Fix.** The paused replicas of a server together take eight peer windows of commands: 64 MiB, or an eighth of the memory
limit if that is less. They then drop their leaders' appends, as a full disk does, and catch up from the leaders' logs
after the copy. They keep their votes and all that they have acknowledged. Probes beyond the log are dropped too, because
each rejection would make the leader read and send the whole backlog again. The peak is now 58 MiB.

**Not chosen.** Resuming the apply at the limit outdates the copy, so a busy tablet would never be restored. Reading the
payloads back from the local log would make applying, elections and the rewriting of entries asynchronous.

**Test.** `ApplyPauseTest.BacklogIsLimitedAndTheReplicaCatchesUpAfterThePause`.

**Cost.** Beyond the limit, the replica counts for no commit until its copy ends. If a second replica is down or is being
restored too, the tablet waits for that copy.

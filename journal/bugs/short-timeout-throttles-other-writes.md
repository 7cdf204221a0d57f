# One write with a short timeout throttled all later writes

**Found by.** An independent model tester, with `short_timeout_throttles_other_writes`.

**Symptom.** With servers 40 ms away and no fault, one write with a timeout of 0.2 s cut its client from 680 to between 11 and 22 writes a second, for the whole run.

**Cause.** A tablet's congestion window kept the timeout of the write that had created it. A quarter of that was less than one batch's latency, so the window settled at one
write. The backlog that this caused kept the tablet congested.

**Fix.** The window uses the timeout of the write that it is about to admit. With equal timeouts nothing changes. A floor of twice the batch latency was not chosen, since among
hundreds of clients that latency is mostly the server's queue.

**Test.** `GoodputTest.ShortTimeoutOfOneWriteDoesNotThrottleTheOthers`: 59 s without the fix, and under 3 s with it.

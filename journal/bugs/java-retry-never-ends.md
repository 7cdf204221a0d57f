# Java and C could not tell that an unknown outcome was final

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** `java_retry_never_ends`: after the client was closed, a loop around `retry()` never ended.

**Cause.** The C interface did not export `WriteResult::can_retry`.

**Fix.** `NyalaCanRetryWrite` and `OutcomeUnknownException.canRetry()`.

**Tests.** `ClientTest.outcomeStaysUnknownAfterTheClientIsClosed` and `unknownOutcomeIsRetriedOnce`.

**Cost.** None.

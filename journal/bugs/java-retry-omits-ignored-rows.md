# Java's retry of a write did not report its ignored rows

**Found by.** A review.

**Cause.** `OutcomeUnknownException.retry` returns a timestamp, and predates `WriteResult`.

**Fix.** `retryForResult` returns the whole result. `retry` keeps its type, so that programs for 0.5.0 still compile.

**Test.** `ClientTest.retryReportsIgnoredRows`.

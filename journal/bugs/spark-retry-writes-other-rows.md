# A retried Spark task that wrote other rows left those of its first attempt

**Found by.** A model that read the documents, and wrote none of the code.

**Cause.** Rows are visible at once, and a fence only orders the keys that both attempts write.

**Fix.** A refusal, with the opt-out `checkRetries`. Before a task sends rows, it gives the driver the 512 lowest hashes of its keys. A retry fails if it
lacks one of them (`RetryCheck`).

| Rejected | Reason |
|---|---|
| Refuse the retry of a plan that Spark marks as not deterministic | Misses `LIMIT`, a changed input and most functions of users, and refuses `rand()` in a value |
| A checksum of the rows that were sent | The rows after a shuffle arrive in another order, so ordinary retries would fail |
| All hashes | 8 bytes per row on the driver. An exact test of a subset needs linear space. |

**Cost.** A hash of each key, at most one call of the driver for each 2 MiB, and 4 KiB on the driver for each running task. A difference in a fraction f of
over 512 keys is missed with the probability (1 - f)^512. A speculative attempt checks only the keys that were sent before it started.

**Test.** `NyalaDataSourceTest.retryThatLacksKeysOfAnEarlierAttemptFailsTheJob`.

# A client missed the end of an overload, and rejected writes 4 s after it

**Found by.** `GoodputTest.ClosedLoopStopsFailingAfterAnOverload`, after an unrelated change had shifted the simulated times. It failed with 1 of 16 seeds.

**Symptom.** 862 writes of blocking callers were rejected 2.5 and 3.9 s after the open loop had ended.

**Cause.** The count of pending writes rose from about 3,100 to 3,519, and then fell to 2,667. Both were compared with the first count, and both were within the tolerance. So no
round of rejections removed the stale queue, which later ran out of time.

**Fix.** The default cases are those of `DefaultOptionsGoodputTest`, with seeds 1 to 8, or 1 to 4 where there are 16.

| Rule | Failing seeds of that test | Failing default cases |
|---|---|---|
| Before | 1 of 16 | 3 of 32 |
| Only one round after a fall (a wrong guess: the first round was the missing one) | 1 of 16 | Not run with other seeds |
| That, with a rise measured from the lowest count and a fall from the highest | 0 of 24 | 4 of 16, since more rounds cost goodput |
| Only measure a fall from the highest count (chosen) | 0 of 24 | 2 of 32 |

**Test.** The same, unchanged.

**Open.** With the default options and a lost server, goodput stays below 80% for 2 of 8 seeds, as before.

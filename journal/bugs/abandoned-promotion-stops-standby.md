# An interrupted planned promotion stopped its standby for good

Found by an independent model tester, with `abandoned_promotion_stops_standby`.

**Symptom.** After Ctrl-C and `unfreeze`, tables stayed `promoting`, without a replicator.

**Cause.** A promotion's session had no lease, and only its own process returned the table.

**Fix.** The session of a planned promotion reports like a replicator's, and loses the table after 20 s of silence. That is safe,
because the last alteration names the session. One with `--source-lost` still keeps it.

**Test.** `AbandonedPromotionTest`. **Cost.** A planned promotion that stalls for 20 s fails, and must be repeated.

# A change stream that was opened during a provisional drop gave no rows

Found by an independent model tester, with `reopened_stream_waits_for_provisional_drop`.

**Symptom.** One tablet without a majority stopped the rows of all others, but only for a consumer that had restarted.

**Cause.** A stream adopted no description with a provisional drop, even if it had none yet.

**Fix.** It adopts a first one, and withholds the drop, the ranges that overlap it, and the resolved timestamp. A replicator
plans its first round from all drops, so it still waits, and opens its stream again every 5 s.

**Test.** `ProvisionalDropTest.NewStreamHasTheRowsOfOtherRangesBeforeTheDropIsFinal`. **Cost.** A standby resumes up to 5 s
after the drop is final.

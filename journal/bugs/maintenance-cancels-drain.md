# Maintenance mode ended a drain

Found by a model that tested the operator's tools and wrote none of the code, with `maintenance_cancels_drain`.

**Symptom.** After a rolling restart with `cluster maintenance`, a drained server had replicas again.

**Cause.** The modes are one field, and each command overwrote it.

**Fix.** `maintenance enter` and `exit` keep a drain, `drain --cancel` keeps maintenance mode, and each says so. A
refusal would have stopped a rolling restart at a server that the masters drain by themselves.

**Test.** `test_drain_and_maintenance_do_not_end_each_other`. **Cost.** One more status call.

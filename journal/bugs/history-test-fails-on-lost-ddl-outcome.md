# The history test fails on a documented error

**Found by** CI, which refused a commit that had passed the same checks before.

**Symptom.** `check_errors` reported an exception of one client: "an earlier attempt of the operation may have taken effect, but the masters no longer have its outcome".

**Cause.** The test was wrong. The fault `recover_masters` pauses the clients while it stops the masters, so a DDL call can have an unanswered attempt. After the recovery,
the masters cannot know whether it took effect, and the call raises `Unavailable`, as the guarantees say. That error was new, and three workloads predated it.
The names workload did not catch it. The layout workload took it for a success, and would have reported wrong rows.

**A wrong guess.** That the client counted a hedged attempt as unresolved, and so gave the error without a recovery. The masters give that answer only to a request from before a recovery,
to one that 10,000 others have followed, or to one without a timestamp, which the client does not count.

**Rate.** With only that fault and a third of the usual pause between calls, 6 calls met the error in 50 recoveries. Each run of CI has one recovery.

**Fix.** Such a workload records the event, and continues with new tables. The new `check_lost_outcomes` allows each workload one such event for each recovery, within the timeout of a call,
so the error still fails the test anywhere else. The layout workload no longer takes any unknown outcome for a success.

An independent review found the test stricter for unknown outcomes, and looser in that the abandoned table is not read again.

**Test.** `test_doctored_history_fails[check_lost_outcomes-*]`, and `python -m history record --fault recover_masters`.

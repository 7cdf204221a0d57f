# Writes to a tablet that could not commit blocked all tables of its server

**Found** by a model that tested consensus and wrote none of the code. One server needed a slow copy and another stopped.
Two batches of 1 MB to that tablet then kept a healthy table from being written until the copy ended.

**Cause.** A call counted against the server's budget of writes in flight, and against that of large requests, until all of
its parts were applied, however long after its client had left. So did each repeated attempt.

**Fix.** While writes in flight hold half of their budget, the server looks twice a second for tablets that have proposals
but have applied nothing for 2 s. It answers their calls with `OVERLOADED`, as possibly logged, and such a tablet refuses
all attempts until it applies a command. The proposals stay, so a retry finds them or their retry record. Their bytes move
to a second budget. `IsolationTest.WritesThatCannotCommitLeaveTheBudgetAndApplyOnce` fails without it.

A leader that knows that its majority waits for a copy logs no write at all, so the client gets a definite `Unavailable`:
`IsolationTest.LeaderLogsNoWriteWhileItsMajorityWaitsForACopy`.

**A first version** ran the timer whenever any write was in flight. That is needless on a server with room, and it shifted
two simulated tests into failures that have other causes: in `DiskSpaceTest.OverwritesOfAThirdOfTheDiskContinue` a follower
stayed `full` with uncompacted garbage, and a scan in `GrayFailureTest.StutterBelowTheSuspicionTimeout` took 302 ms.

**Cost.** Up to a tenth of the memory limit for stalled proposals. Beyond that, they hold their calls as before.

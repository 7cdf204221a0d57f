# The parent of a split stopped leader balancing, and so a purge

**Found** by the simulator, in one of 15,000 seeds (7111787 at f3f820a2). The final purge timed out after 3 minutes without faults, while one server was `rewriting 259 extent files`.

**Cause.** Each step was traced in that seed.

1. A parent is not repaired, so for its last 10 minutes it keeps a lost server as a member. Its two other servers therefore had a suspect peer, and refused every balancing transfer. They led 37 and 35 tablets, and the four others 7 to 10.
2. The master assumes that its transfers succeed. So each second it asked again, and also moved leaderships back and forth among the other servers.
3. Each change of a leader restarts the time for which the cluster has been healthy, which so never reached the repair delay.
4. A server with an absent replica waits for that time before it removes its damaged log, and the extent files that it keeps with it. The purge waited for those files.

**Fix.** A suspect peer that is a member only of parents prevents no transfer. The refusal protects reads that wait for witnesses, and a parent serves none.

**Rejected without a trial.** Not counting a change of a leader against the cluster's health. That time also permits the removal of quarantined data, and the leaders would stay unbalanced.

**Test.** `SplitTest.LeaderBalancingEndsBesideAParentWithALostServer`. Without the fix, the transfers went on until the parent's deletion. The fix gives the seed another run, so it was also tried
switched on only from 150 s: the same purge then ended at 162 s.

**Cost.** For each request to transfer leaderships, a pass over the replicas while the server has a suspect peer.

**Remains.** While a server keeps a damaged log for another reason, a purge can likewise time out on its extent files, instead of naming that log.

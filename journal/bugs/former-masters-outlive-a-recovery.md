# Masters that resumed after `master recover` deleted live replicas

**Found** by an independent model tester, on real processes.

**Symptom.** Two of three masters hung, were given up, and resumed. They elected a leader, dropped a range under the former retention, answered new clients
from the old catalog, and acknowledged a rename.

**Cause.** Commands did not name their sender, so the ban of the former masters covered only heartbeats and witness calls. Each of the two was a quorum of
the other's witnesses, and a confirmed boot ignores a contradiction.

**Fix.** The catalog's recovery timestamp is the master epoch. A recovery stores it on every tablet server before the new group exists. `RpcServer` checks it for every
method of `IsMasterCommand()`. Heartbeats, witness responses and status responses carry it, and a master whose catalog has a lower one quarantines its data.
An alteration without columns or ranges first asks a tablet server for its epoch, since a rename may need none, and only they know of the recovery.

**Wrong guess.** At first it waited only for a live tablet server. A second tester resumed the masters behind a partition, where their view still had live ones.

**Rejected, without a trial.** The sender's ID with the existing bans misses a master that was added after the copy. A field in the request's envelope would
be malformed for release 0.5.0; a Protobuf field is ignored. The leader's term is not needed: a deposed leader commands only what the catalog has committed.

**Tests.** `FormerMastersTest`.

**Cost.** One more sync on each tablet server in a recovery, after which the former group cannot return even if the recovery is interrupted. One more round trip for each such alteration, and no rename while all tablet servers are down.

**Open.** A former majority that reaches no other server still answers reads of its catalog. It cannot tell that from an outage of all tablet servers.

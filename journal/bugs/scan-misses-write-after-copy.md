# A scan missed writes after a copy in place

Found by a model that tested durability and wrote none of the code, with `scan_misses_write_after_copy`.

**Symptom.** A replica got a write through a copy, and became the leader. A scan that was planned before the term's
first entry committed lacked that write, if another tablet's clocks were behind.

**Cause.** `HostedReplica` kept its own copy of the applied timestamp, which only an applied entry updated. The same
stale value could follow a restart, once a scan of the past had been served.

**Fix.** The copy is gone, and the Raft group's value is used. Restoring a state machine also raises the server's
durable timestamp.

**Test.** `TabletClockTest.AppliedTimestampFollowsACopyInPlace`. **Cost.** None.

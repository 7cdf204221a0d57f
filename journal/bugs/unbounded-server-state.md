# A server never forgot a deleted replica

**Found** by a review, which listed the state that grows without a bound. Nothing was measured on real servers.

**Cause.** `ReplicaSet` kept a tombstone of 17 to 34 bytes for each replica that it had deleted since its start. Rolling ranges that drop
1,000 replicas an hour add about 200 MB a year.

**Fix.** A tombstone expires after a day. A restart already forgets all of them. One stays while its replica is recorded as damaged, since the
tombstone is what ends that record. `ReplicaTombstonesTest.OnlyOldAndUnneededTombstonesExpire`.

**The review's other items**, by reading:

| State | Verdict |
|---|---|
| `ServerState::addresses_` | Left: about 100 bytes for each server ID seen since the start |
| `earlier_boots` | Left: about 20 bytes for each restart. Rollback detection compares its positions and counts, so trimming it changes the witness protocol. |
| `kMaxOpenFiles` | Already follows the descriptor limit |
| An index larger than a cache shard | Left: at the default memory limit it takes a segment of over 100,000 blocks, which splits prevent |
| The writers in each round of checkpoints | Left as a known issue. Logging only changes needs a new record, whose loss to log damage no later record would repair. |

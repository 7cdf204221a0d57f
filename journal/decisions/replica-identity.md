# Creating and deleting replicas safely

**Problem.** A replica that is created again after its deletion has forgotten its votes, and one that
is deleted wrongly has lost acknowledged entries.

**Tombstones.** Durable tombstones are simple but never shrink: time-ranged tables drop 2,000 replicas
per server every few days. They are in memory only. A copy order names the recipient's boot, and the
leader sends it only after a quorum round that started after it learned that boot. A deletion in an
earlier boot was committed before that round, so the leader knows of it; one in this boot has a
tombstone.

**A wrong guess that deleted live voters.** The first version deleted a replica whenever any message
addressed the same server with a higher added index, on the argument that a server is added again
only after its removal has committed. That holds only within one log. A deposed leader can add a
learner at index 370 that never commits, while its successor adds the same server at index 359 and
promotes it. The deposed leader's probe then deleted a voter.

The membership churn test (five servers, constant replacements, crashes and partitions) hit this in
4 of 5,000 seeds, and in none of the first 20. It showed as a tablet that never converged. Only a copy
order, which names a committed member, now deletes a superseded replica. The four seeds are regression
tests.

**A leader that removes itself.** It first sent its successor a campaign order after the commit. The
followers had by then applied the configuration that excludes the sender, ignored the order, and kept
the deleted replica as their leader until the 30 s backstop. A transcript test showed it. Followers
now treat applying that configuration as the loss of the leader.

**Corrupt replicas heal in place.** Replacing one needs the master and a spare server, which a
three-server cluster lacks. Its log and votes are intact, so it keeps voting, avoids leadership, and
pulls a copy over its own state.

## A rollback that no witness had synced

**Problem.** An independent check on real processes: C is down, B's directory is copied, A and B
acknowledge a write, all are killed within 0.6 s, and B gets the copy back. With every server restarted,
B and C outvoted A and the write was lost, in 4 of 6 runs. A had seen B's position, but waited up to 500 ms
for a sync to carry it. I had assumed that only a power loss could drop it; a kill does too.

| Option | Effect | Cost |
|---|---|---|
| Sync the witnessed position before answering the client | No window | A second sync in every write's latency. Not built. |
| Sync it within 20 ms if its frame had messages | The window falls from 500 to 20 ms | At most one more sync after a pause in the writes |
| After a start, the first three pre-votes wait for every running voter | The longest log wins, with or without a witness | About a second, if a voter runs but cannot vote |
| Detect a restored file by its inode and change time | Covers file-level restores with a witness down | Misses block snapshots, and every moved directory needs unanimous elections. Not built. |

The second and third are in. Each has a test in `DurabilityTest` that fails without it. The fourth was
built later; see [restored-files.md](restored-files.md).

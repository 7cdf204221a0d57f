# Open: a full follower and a dead server stop scans, drops and repair

**Found by** a model that tested storage and wrote none of the code (`storage/full_follower_blocks_drop_and_repair`).

**Symptom.** One server is `full`, and its tablets continue on the two others. One of those dies. Gets still work where
the leader survived, but nothing commits, although two of three replicas are up.

**Cause.** The quorum now needs the full follower, and a Raft log has no gaps. Before it can log a seal, a new leader's
first entry or a change of membership, it must store every row that it missed, and those exceed its reserve.

No option was built. Each was weighed on paper.

| Option | Verdict |
|---|---|
| Stop writes once the follower lags by its reserve | One full disk would stop its tablets, which is a more common fault. |
| The follower adopts the leader's position without its rows, and acts as a corrupt replica | It would give up its older rows, which are the only second copy, and refuse its vote to the returning server. A further failure would lose the tablet instead of its latest writes. |
| A scan waits only for commands, not for an uncommitted change of membership | It helps only tablets whose leader survived with no write in progress, and repairs nothing. |

The masters move replicas off a full server as soon as another has room, which closes the window. With only three servers,
it lasts until space is freed.

A second reading found no safe fix either. A drop that deleted a majority of the replicas instead of sealing them would
free the space, but a replica is deleted only on the proof of a seal, which also orders the drop after the tablet's last write.

## A later attempt

The third option was then built: a fence ignored trailing configuration entries. The script's scan still timed out, so it was not kept.
A tablet whose leader has died must commit its new leader's no-op before a scan. Until then the dead server can return, win with the
full follower's vote, and commit a write below the scan's timestamp.

The full follower could keep its rows and store only the leader's log end, like a replica with
[lost log records](../decisions/log-repair.md#wider-damage-summaries). Its acknowledgement would then commit entries that one server holds, and it would
refuse its vote to the returning server. That weakens the quorum, so it was rejected on paper.

## A skip of the backlog, built and removed

Commit c19d1413 let the follower continue its log at the leader's applied entry, as after a copy. That entry was committed without it, so the two others
had everything before. It stored each later entry, and kept its old state, unused, until a copy. The skip was a checkpoint record without a state, so it needed no
flush. The script passed, and on real servers under load, scans resumed 4 to 5 s after the kill.

| Bug of that commit | Found by | Patch |
|---|---|---|
| A copy that was waiting for the source's flush during the skip took the old rows for those of the new position. Replicas then differed. | The simulator, in one of 500 seeds of a new fault, after 200 clean ones | dec8f9db |
| Two followers skipped in turn, and the leader's disk was lost. One had the state and the other the log, but neither could restore the other: a loss with a surviving majority. The author had seen the case, and wrongly taken it for an outage. | An independent model tester, on real servers | 2c85bf15: a skip needs evidence of an intact majority |
| A follower skipped a split, a second disk was wiped, and a child kept one replica. The cause was not fully established. | The simulator, in one of 1,000 seeds | 2c85bf15: no skip of a split |
| A forced recovery left out the entries that a follower had logged after its skip. | That tester | None |

A Spin model (1580cf11) was written only after the code. It passed, since it asserted only that each entry is on two disks, and took a copy as one step.

So many faults in so little testing made the mechanism a risk to data, for the sake of availability. It was removed, although the patched version passed the script, the
tester's scenario and 250 seeds. Another attempt should start from 2c85bf15 and its model.

## The reserve of a full witness

Those runs under load showed an older bug, which is open. Another program filled one disk of three, and 50 MB of memtables that could not be flushed pinned its log. Each write of the
two other servers called it as a witness: 180 syncs a second, of 4 KiB each. After 20 s its reserve was gone, and it acted as if its disk hung.

A fix was tried, and not kept for lack of time to review it. Once half of the reserve was gone, `WitnessService` synced at most twice a second, after a burst of 64. The
same run then lost 16 KiB/s instead of 730, which only postpones the end to some minutes.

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

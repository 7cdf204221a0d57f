# A full follower and a dead server stopped scans, drops and repair

**Found by** a model that tested storage and wrote none of the code (`storage/full_follower_blocks_drop_and_repair`).

**Symptom.** One server is `full`, and its tablets continue on the two others. One of those dies. Gets still work where
the leader survived, but nothing commits, although two of three replicas are up.

**Cause.** The quorum now needs the full follower, and a Raft log has no gaps. Before it can log a seal, a new leader's
first entry or a change of membership, it must store every row that it missed, and those exceed its reserve.

At first no option was built. Each was weighed on paper.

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

## The fix

The second option above, without its two faults. Both came from giving something up, which is not necessary.

The follower continues its log at the leader's applied entry, as after a copy. That entry was committed without it, so the two others have
everything up to there. It stores every later entry in full, and applies none of the commands. Its state machine and its files stay as they are.

| Entries | Are on |
|---|---|
| Up to the follower's old position | All three |
| The skipped ones | The leader and the server that is down, as before |
| Later ones | The leader and the follower |

So each entry is on a majority, and no quorum or election rule changes. If the leader is now lost and the third server returns, the follower has
the longest log, wins, sends those later entries, and hands over. That needed one change: a leader that cannot apply its log now hands over
even if that log has a change of members.

The leader asks for the skip after four checks, a second apart, in which the follower blocked a commit without progress. The skip is a
checkpoint record without a state, so it needs no flush.

| Option | Verdict |
|---|---|
| Refuse writes once the follower lags by its reserve | Rejected again: one full disk would stop writes. |
| The follower only promises not to vote below the leader's log end | Rejected on paper. The writes in progress at the failure would be acknowledged from one disk. |
| Entries without payloads | Rejected on paper. The leader has usually released them, and a joined log could take one for the real entry. |
| A copy without its extents, with the old files in a retained directory | Rejected on paper. It needs a flush on both sides, a drop would free nothing, and a forced recovery would prefer the empty replica. |
| A flush, and then an ordinary checkpoint with the old state | My first plan. When another program fills the disk under load, the memtables exceed the reserve. |

**Evidence.** A follower skips only if a majority of the other voters was seen intact with a committed entry beyond its log. None of those can have skipped
since, so at most one of three replicas is outdated. Each replica remembers such a peer from acknowledgements and appends, across terms but not across a restart.

My first rule asked for evidence only before a skip that discards logged commands, since every write then stays on two disks. An independent model tester showed
that this is not enough. Two followers skipped in turn, and the leader's disk was lost: one had the state and the other the log, but neither could restore the other.
I had seen that case, and wrongly taken it for a mere outage.

**Splits.** A tablet that has logged a split asks for no skip. In one of 1,000 seeds, a follower had skipped the split, a second disk was wiped, and a child kept only one replica.
Why no copy of the parent restored that follower was not established.

**The reserve.** The follower used to log its backlog until three quarters of the reserve were gone, which left nothing for the writes in
progress. It now estimates the whole backlog from each message, and logs none of one that would take more than half.

**Tests.** `FullFollowerTest`, `OutdatedSurvivorTest`, `SecondSkipTest`, two cases of `LogSalvageTest`, and the simulator's fault
`filled_disk_in_outage`. Beside crashes, partitions and damage, 200 seeds had 707 skips and no failure. The durability checker first failed 9 of 260 seeds, because it compared
an outdated state with the group's applied index. On real servers under load, scans resumed 4 to 5 s after the kill, and no acknowledged row was missing after the repair.

**Model.** `tests/model/backlog_skip.pml` was written after the code. With three voters, Spin finds every committed entry on two disks and in every later leader's
log or snapshot, and at most one outdated replica: for four entries in one term, and two entries in three terms (8.4 million states, so the test has two terms). Three entries in two terms did not
end within a minute. Each of four weakened rules fails, among them the first rule. The model has no witnesses, changes of members or rolled-back disks.

**Cost.** The replica needs a whole copy later, instead of the log. It is reported as corrupt until then. Each received frame costs a lookup of its
sender's disk flag.

**Remaining.** Writes in progress that exceed the rest of the reserve, a follower without a replica, and a restart of the leader since it last heard the third server, still block the tablet.
A forced recovery does not use the entries that an outdated replica has logged after its skip.

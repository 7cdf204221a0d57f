# Failures of several links or servers

**Problem.** On real machines, a server that was cut off from half of its peers stalled requests for 2.4 s. `GrayFailureTest` had
the same fault, and passed. The loss of a zone, and a second loss in a repair, had no simulated test with a bound.

## The cut-off server

The simulated loops are idle. With `SetBusyPercent(70)`, 8 of 12 seeds of `MultipleFailureTest` stalled for 2.03 to 2.06 s. A saturated server
is judged unreachable only after 2 s, and until then it kept tablets that it could not commit, because three of its five witnesses were
across the cut. **Wrong guess:** [gray-failure-runs.md](gray-failure-runs.md) blamed a second fault.

| Option | Verdict |
|---|---|
| A shorter verdict under saturation | Rejected: an overload would demote servers again. |
| A verdict from a third server that hears both sides | Not built: a stall that has just ended looks the same. |
| The server hands over once a quorum of its witnesses is suspect | Chosen. It needs no message, and such a leader commits nothing anyway. |

Only the time of a transfer or a retry changes, and no rule of votes or quorums. So the Spin model, in which every step is optional, is unchanged.

| Change, in this order | Longest outage of 24 or 48 seeds |
|---|---|
| None | 2,063 ms |
| The handover | 1,611 ms, and 944 ms in a seed without saturation |
| It prefers a voter that is not suspect or overdue. `TimeoutNow` had gone over the cut link, and the former leader had then taken the only vote without being able to win. | 1,614 ms with zones, and 132 ms without |
| A late witness that is no peer counts as unreachable beside a suspect one. With zones, a server shares no tablet with those of its own. | 180 ms |
| The longer wait, described below | 235 ms, and 186 ms without zones |

**What failed.** The preference broke `ServerThatDoesNotHearHalfOfItsPeers` in 7 of 24 seeds, with up to 790 ms. There the first voter
hears the leader, and takes over at the verdict, while the leader chose the second. So a server that is judged slow keeps the members'
order, and the handover waits 80 ms more than a witness may be late, for that verdict. A split vote had cost two election timeouts, since
each candidate waited for witnesses; the candidates now retry by rank. That was not measured alone.

Two more conditions came from other tests. A failed call to a live peer is no evidence: connection resets moved leaderships in `MemoryImageTest`.
And only a silent witness is probed, since an overload makes all of them late.

## A zone, and a second loss

Neither needed a change. With 2 ms between three zones, the silent loss of one stalls writes for at most 70 ms in 24 seeds. The loss of a
second server of a zone takes at most 68 ms, up to 3 s after the first or while it receives copies.

A tablet that loses two of its three voters stops until one returns, which no election can avoid. `dense/second-loss-mid-repair` has no
locations, so its outage is the 3 s for which the second server is down.

# Failure detection and elections without per-group heartbeats

**Connections.** One per pair of servers, dialed by either side. One per direction would need no
tie-break, but has twice the descriptors, cannot piggyback TCP acknowledgements, and makes "were
messages lost?" a question about two connections. That was decided by reasoning.

**No retransmission timers.** Messages arrive in order or the connection reports a gap, after which
both sides probe their shared groups. A leader's 1 s probe is only a backstop.

**Refused pre-votes.** The design had a voter store a pre-vote that it refused, and reconsider it when
its own suspicion starts. It sends the higher-ranked candidates a prompt instead, which costs one more
round trip and no state.

**Measured,** on a quiet 32-core machine, `dense` at 400,000 rows/s, single runs: the longest write in
the second of the fault took 0.11, 0.12 and 0.15 s after SIGKILL, and 0.42 and 0.44 s after a silent
loss. Losing 667 leaders started 667 elections plus one per leadership transfer, so no vote split.

## What the first design missed

| Finding | How it showed | Change |
|---|---|---|
| Every client paid the 400 ms of silence itself, the first time it called the dead server | On real machines, 400 ms maxima for all 8 s of a partition | Responses list suspect servers |
| A server whose port is firewalled, but whose own connections work, kept leading | `dense/blocked-inbound`: a 16.5 s outage, no election | A follower that hears a client's complaint probes the leader's port. Outage 0.87 s. Clients still pay 400 ms now and then while it lasts, since the server is not in the suspect lists. |
| With a 2 s disk-stall limit, six servers on one saturated disk all gave up their leaderships | 18,843 elections in one run on an overloaded machine | 5 s. The limit is not urgent: a leader with a hung disk still commits through its two followers (outage 0.46 s). |
| Election timeouts followed only the last sync | With syncs of up to 800 ms, 34 of 100 seeds needed extra rounds | They follow the slowest sync of the last 5 s |
| A restarted server with no master majority trusted its reachable peers | The history test restored an old disk while the only witnesses were down, and got a stale read and two leaders in one term | It waits for a master majority or for all peers |

The last change has a price: with the masters and one peer down, a restarted server does not serve.

## Tried: listing a peer with a blocked port as a suspect

`dense/blocked-inbound` at `15d9c24`, with 10,000 rows/s and an 8 s fault, three alternating runs each
on a shared machine. All passed. The change makes `ListSuspectPeers()` include `is_port_blocked()`.

| | Without | With |
|---|---|---|
| Intervals of 0.1 s with a small write over 300 ms | 60, 51, 77 | 31, 27, 26 |
| Small write p99 during the fault | 406, 406, 410 ms | 406 ms in each |
| Longest write outage | 0.86, 0.61, 0.86 s | 0.86 s in each |

Slow writes become rare after 4 s instead of lasting through the fault, but p99 is unchanged. The
likely cause, not confirmed, is that a client learns the hint only from a response, so one whose next
call goes to the victim still waits. It was merged later, with the changes of the next section.

## A blocked port is found in one heartbeat interval

**Problem.** `dense/blocked-inbound` had an outage of 0.86 to 0.97 s: the client's 400 ms of silence, and
then the follower's 400 ms for its probe.

| Option | Verdict |
|---|---|
| The client warns a follower after 150 ms of silence | 0.58 s at best, and every stall would bring warnings from all clients. Not built. |
| Peers probe each other all the time | Costs idle CPU and connections. Not built. |
| A probe timeout of 100 ms | Deposes a leader that is slow, or behind a slow link |
| That timeout, if 8 successive echoes on the peer connection have also returned | Chosen |

That alone gave 0.67 s. Four of the five peer connections had been dialed to the blocked port, so they
carried no echo. The victim's frames kept arriving on them for up to 230 ms, which delayed the suspicion as
much. So a silent port now also counts as one heartbeat interval of silence. The price: if a client
complains, a stall of 300 ms is a suspicion.

The victim then dialed those peers again, was trusted, and was given leaderships back, which it lost again.
A silent peer that reconnects is now probed. A voter also probes when it gets a pre-vote, since a client
with one tablet tells only one follower.

| Shared machine, 200,000 rows/s, alternately | Before | After |
|---|---|---|
| Longest write outage | 0.91, 1.00 s | 0.57, 0.60 s |
| Elections, with those that rebalance | 2,368; 2,429 | 1,718; 1,477 |

An earlier run gave 0.56 s. I judged false verdicts from packet loss to be negligible, because they need a
client's complaint too. The probes on pre-votes broke that premise: see "Port probes on a network that
loses packets".

## A pre-vote overtook a vote

With syncs of up to 400 ms, one seed in 100 elected 9 of 20 leaders twice. Votes wait for a sync and
pre-votes did not, so a retry's pre-vote succeeded while the deciding vote was still on its way to a disk.
Scaling the election timeout by the recent peak sync only made that rarer. A replica that has voted in the
current election now sends its pre-vote messages after its sync too, and so behind the vote.

## The slowest observer set the outage

**Problem.** On 300 one-core machines the outage was 1.06 and 1.72 s, with a 400 ms timeout. It was
reproduced on 48 such machines with the same requests per server (64,000 rows/s in batches of up to 800),
by stopping three servers one after the other. Each peer logged the silence at which it gave up.

The guess was that false suspicions had raised the timeouts. They had, but only to 485 ms. The larger
cause was the rule that a late timer excuses its delay plus one heartbeat interval: on a core that is 95%
busy, several ticks in a row are late. A third of the peers gave up after 530 to 813 ms. A tablet needs
both of its followers, and the outage is that of the last tablet, so it followed the slowest of 32 peers.

| Option | Effect |
|---|---|
| Excuse less | Not tried. The rule is what keeps an oversubscribed machine from flapping. |
| Send suspect lists in heartbeats | Not built: a protocol change, and up to one interval later. |
| Take a pre-vote or a prompt as a report that the leader is down. The receiver then judges that one server by its own unexcused silence and the configured timeout. | Chosen. The first peer that gives up now sets the time, and nobody gives up before 400 ms of real silence. |

| Longest probe write after each of the three faults | | | | Slowest peer's silence |
|---|---|---|---|---|
| Before | 2.03 s | 1.92 s | 2.23 s | 813 ms |
| With reports | 1.06 s | 1.13 s | 1.13 s | 517 ms |
| With reports, a later run | 1.11 s | 1.21 s | 0.97 s | |

The outage fell by three times as much as the detection did; that was not traced. The probe took up to
0.55 s with no fault on those machines. frame-pacing.md continues from there.

## Port probes on a network that loses packets

With 3,000 servers on 15 machines, table creation saturates the tunnels, and 7 to 9% of the TCP segments
are retransmissions. With the early check and a probe for every pre-vote, one machine's 200 servers logged
100 to 140 blocked ports a second from the first second of the creation. One lost SYN was enough: its
retransmission comes after 1 s, and the probe gave up after 400 ms, whatever the heartbeat interval. Each
such verdict caused pre-votes, and each pre-vote caused probes by the other servers.

Three changes, measured only together:

- The probe waits for the suspicion timeout, which follows the heartbeat interval.
- A pre-vote causes a probe only if its sender's frames say that it has found a blocked port.
- After a block that ends within 1.5 s, a server skips the early check for a minute, and needs four failed
  calls in a row. A real block then takes it 1.6 s to find.

The same machine then logged 0 to 19 blocked ports a second in the first 40 s. Its 40 to 100 suspicions of
silence a second remained.

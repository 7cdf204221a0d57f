# Keeping leaderships where they are on noisy and saturated machines

**Problem.** At 300 servers under load, main made 227,000 elections in 28 s and then 500 a second with no fault
([scale-with-witnesses.md](scale-with-witnesses.md)). The logs of that run show three causes.

- All 300 servers were suspected at least once. Each link learned its timeout alone, and forgot it within 4 s.
- One stall of 100 ms demoted a server, however many others had just had the same one.
- A leader waited at most 10 ms for its third voter, although frames were paced at up to 20 ms. A voter then stayed
  overdue until it beat the witnesses, whose calls are not paced. That was 1,080 calls a second for each server.

## Changes

| Question | Before | Now |
|---|---|---|
| A peer's timeout | Its own recent delays | Also at least the second highest timeout among the peers, which decays in 20 s, and four times their median queueing delay. False suspicions of two peers double it. |
| Evidence for a demotion | 100 ms of slow time | Twice the second longest burst that ended by itself, from 100 to 800 ms |
| A slow round trip | Three times the median peak | Also above a floor that grows to 240 ms as the peers' median frame interval reaches its maximum |
| A busy leader master | Demoted once a minute | Its frames say that its loop is busy, and their delay does not count |
| The wait for the third voter | 2 to 10 ms | Five typical response times, from 5 to 200 ms. It keeps running while witnesses are asked, so an answer in time ends that. |

The second highest, because one bad server must not hide itself or slow down the detection of the next. The memory
grows with the square of the peer count, up to 16. With a long one, a table's creation would set the next outage of a
small cluster. That was by reasoning.

## What each gains

`StabilityTest.HeavyTailedStallsOfAllServersMoveFewLeaderships`: 24 simulated servers whose processes and links stall
for Pareto-distributed times. Counts in 15 s. Each row is one run, and at that time the stalls still differed between runs.

| Switched off | Elections | Suspicions | Demotions |
|---|---|---|---|
| Nothing | 627 | 93 | 2 |
| The shared timeout peak | 1,291 | 315 | 3 |
| The burst peak | 872 | 69 | 4 |
| A rule that a server which hears no peer suspects none | 575 | 70 | 2 |
| All of these, the queueing delay and the floor | 1,567 | 342 | 9 |

The rule of the fourth row was removed again. Real logs showed one server suspecting five at once, but pre-votes
already make that harmless.

**The simulator did not find the worst cause.** Its saturated processors demoted nobody, with or without these
changes. On 48 real one-core machines, the first version (with the two peaks, and without the floor) still demoted 6 or
7 servers in 30 s, with 11,000 to 14,000 elections. They were mostly the same few, slightly slower machines: near saturation, a small
difference in speed is a large one in queueing delay. Each demotion also made all of the server's peers call their
witnesses, which saturated the next machine.

The floor was first linear, at 12 frame intervals. Links with 2 ms of jitter are paced a little too, and a server that
stopped for 25 ms of every 30 was then never demoted. It is now quadratic.

## Partial partitions

Traces of `GrayFailureTest`, with six seeds, showed five faults of the takeover. Longest writes:

| Fault | Symptom | Change |
|---|---|---|
| A server that does not hear its peers sends frames on time, and got no verdict | 2 s | A frame that echoes none of ours counts as a slow round trip. |
| A candidate without witnesses retried its pre-vote, and each grant restarted the voter's timeout | 775 ms | A pre-vote postpones nothing after a vote. |
| Both followers campaigned 60 ms after the verdict, and split the vote | 350 ms | They alternate. |
| A delayed server had the only complete log, won, and was deposed before it had sent it, again and again | 2.3 s | A follower takes over only with an entry of the leader's term, and waits for the handover if it needs that leader's vote. |
| A degraded server handed over to one that was cut off | 830 ms | No transfer goes to a server with a verdict. |

Unreachability is now reported 20 ms and four response times after the suspicion, instead of through 100 ms of slow time.
That verdict ends with the silence, so it needs no more evidence on noisy machines.

The rule that no peer is slow once most were within 60 s now holds only for masters. On real machines it had kept a
stuttering tablet server in the lead for 5.6 s, after five real faults of others.

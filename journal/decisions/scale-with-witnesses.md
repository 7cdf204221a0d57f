# Witnesses, early suspicion and demotion at 300 and 3,000 servers

None of these had run on more than 30 machines. All figures are single runs on two-core virtual machines, with
three four-core masters. Their network is tunnelled on their own cores, and at this size it delays the first
packets between two machines, by up to seconds. The previous release was not run on the same machines.

## `customer` at `bce96dd`

300 servers in 10 locations with default settings, and 23 generator machines:

```
nyala bench run bench/workloads/customer/observed-loss.toml --masters $MASTERS --start-at $TIME \
  --shard-index $INDEX --shard-count 23 --set process_count=3 --set duration=100 \
  --set analysts.selectivity=0.01 --set recovery_timeout=60 --set probe.ddl_interval=0.2 --set "faults=$FAULTS"
```

`$FAULTS` observes four servers of one location. The run carried 408,000 rows/s. No request failed, no answer was
wrong, all 32,442,423 rows were read back, and the checksums were equal. **Its verdict is still "not passed":**
"the traffic ended before the recovery". Leaderships kept moving, so the master counted a few unhealthy tablets
every few seconds, also after the end. A server held about 0.25 GB.

| Time, s | Fault | Slowest probe write | Recovery |
|---|---|---|---|
| 30 | Partition, which took about 2 s to reach all peers; then power loss | 0.63 s | Repair in 1.76 s after the delay, by the master's log |
| 38 | SIGSTOP for 15 s | 0.62 s | No copy. The master's count fell within 0.2 s of resuming. |
| 46 | SIGSTOP for good | 0.43 s | Repair in 1.28 s, with the next fault |
| 76 | SIGKILL of the leader master, 12 ms into that repair | 0.28 s | A new leader after 0.08 s, repairing after 0.27 s. 4,002 replacements for the 4,002 replicas of both losses. |
| 87.5 | A server loses 25% of its packets for 18 s | 0.53 s | Demoted after 0.2 s |

The target of 0.25 s is missed. Detection is a small part: peers suspected the stopped servers after 22 to 92 ms.
A probe round takes 0.1 s at the median with no fault, and up to 0.39 s after the warmup.

| Period, s | Write p50 / p99 / p99.9, ms | Elections | False suspicions | Demotions |
|---|---|---|---|---|
| 0 to 28: no fault, with the warmup | 97 / 3,670 / 6,423 | 227,206 | 7,798 | 109, and the leader master 3 times |
| 10 to 27: the same without it | 89 / 762 / 2,884 | 119,541 | 3,085 | 44 |
| 61.6 to 63.5: the first repair | 76 / 299 / 377 | | | |
| 64 to 76: no new fault | 71 / 311 / 1,180 | 5,952 | 42 | 3 |
| 88.5 to 105.5: packet loss | 73 / 287 / 541 | 11,112 | 163 | 7 |

So the step from idle to full load causes half a minute of elections. Later nearly all elections are transfers,
away from demoted servers and back. The slow first writes also include new connections and location lookups; the
shares were not measured.

| | Cores | Memory, MiB | TCP segments sent per second |
|---|---|---|---|
| Idle server, median | 0.009 | 15 | 500 |
| Loaded server, median | 0.37 | 259 at the end; the largest 679 | 24,000 |
| Idle master | 0.08 | 59 to 64 | 4,100 |
| Loaded masters, 64 to 76 s | 0.11 to 0.29 | 60 to 66 | 7,700 to 8,900 |

Segments are those of the whole machine, so they probably count the tunnels' own too. With the tunnels, the median machine
was 99% busy. A server's CPU was 0.21 cores at `f2568aa`, on one-core machines; the goal was half of that. Each
server made 690 syncs and 1,080 witness calls a second, for 1,360 rows. Creating 200,000 tablets took 6.4 s.

## `wide`: the leader master was demoted for doing its work

250 machines with 12 servers each (`--threads 1 --memory-limit 512MiB`, one location per machine), and default
heartbeats. The previous release had created the 2,000,000 tablets in 179 s, or 11,000 a second.

| Version | Tablets after about 40 s | Changes of the leader master | Degraded servers in the samples |
|---|---|---|---|
| `bce96dd`, while four machines had broken tunnels | 225,000; 259,000 after 67 s | 13; 24 after 67 s | 20 to 775 |
| `bce96dd`, without those machines | 206,000 | 18 | 305 to 365 |
| The same with `--suspicion-timeout 300ms` everywhere | 525,000 | 0 | 110 to 192 |
| `5042c54` with the change below | 407,000 | 1 | 372 to 562 |

The first three were stopped there. The first guess was the 20 ms timeout of the tablet servers. But in the last 20 s
of the first run those were mostly idle, and creation ran at 1,300 tablets a second. The masters' logs showed the
cause: 2 to 3 s after each takeover, the new leader was "degraded". A master has two peers, so the median that a peer
is compared with is the other idle master, and the busy leader is always the outlier.

The longer timeout avoids that, probably because it leaves fewer round trips to judge, but it gives up the short outage.
Exempting masters from demotion would leave a leader with a lossy link in place, and was not tried. Instead, the rule
that at most half of a server's peers are degraded now also holds over time: an observer to which more than half were
slow within 60 s reports none as slow. The cost is that among three servers, a second slow one keeps its leaderships
until 60 s after the first has recovered. `customer` was not repeated with this change.

`LoadThatFollowsTheLeaderMasterStopsMovingIt` has 13 elections in 30 s without the change, and none with it. Its first
draft allowed three elections in all, and failed with four to six: its pauses also cause suspicions until the timeout has
adapted. It now counts from 2 s on.

## `wide` with that change still never settles

```
nyala bench run bench/workloads/wide/observed-location-loss.toml --masters $MASTERS --set faults.0.target=LOCATION \
  --set warmup=10 --set faults.0.delay=10 --set duration=55 --set probe.rounds_per_cycle=20 --set recovery_timeout=70
```

The generator was that of `bce96dd`. **The run has no verdict, read-back or outage figure:** it was stopped after 90 s of
traffic, while it waited for all tablets to be healthy. Until then, no request had failed and no answer was wrong. The
figures after the creation are from polls of the leader master's metrics.

| | Result | Previous release |
|---|---|---|
| Creating 2,000,000 tablets | About 305 s, with 6 changes of the leader master and 22,000 demotions | 179 s, with 2 |
| The leader master meanwhile | 1.0 cores, and at most 518 MiB | |
| The same afterwards, while clients connected | 0.7 cores or more; it was never idle | 0.28 cores with no fault |
| Repair of 24,003 replicas after SIGSTOP of one machine | 10 to 12 s after the delay | 5.8 s |

- The leader master still changes about once a minute, when the 60 s have passed. Most changes cost 20 to 50 s
  in which the new leader uses a whole core and creates few tablets. That time was not profiled.
- Between those, creation runs at 11,000 tablets a second, with 160,000 witness calls a second and saturated machines.
- **With no fault and no writes, the cluster oscillates.** Every 15 to 18 s, the degraded servers rise from about 25 to
  between 330 and 475, and the master counts 15,000 to 27,000 tablets as unavailable for about 3 s. The masters asked for
  over 800,000 transfers in three minutes. The likely loop is that a round of leader balancing saturates the tunnels, which
  causes demotions, whose transfers make the next round necessary. scale-runs.md describes the same loop, which a limit of
  1,000 transfers per round ended. The balancer now has a window for each server. Untried: a limit for the whole cluster on
  transfers and on demotions, and more evidence for a demotion.

## The limit on transfers is back

After these runs, a round of the leader balancer was limited to 1,000 transfers again, as in the previous release.
Replacing that limit by per-server windows was a mistake: 3,000 windows of 16 allow 48,000 at once. A unit test covers the
limit. Whether it ends the oscillation has not been measured.

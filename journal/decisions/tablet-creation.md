# Creating 2,000,000 tablets

## Problem

On 3,000 servers the creation took 305 s (scale-with-witnesses.md), although placing and applying all tablets
takes 6 s of CPU. The causes were found by reading the code beside that run's logs:

- A batch had 12,288 tablets, which is 12 replicas for each server. So there were 163 rounds, and nearly every
  election had its own frames, witness calls and three reports.
- A new leader master sent all placed tablets again, in such batches. That fits its 20 to 50 s at a whole core.
- Every server was sent the address of every other, 128 at a time and in the same order: 9 million entries for
  each master. It recruited its witnesses from the first page, so by arithmetic each of those 128 served 117 others.

## Options

| Option | Verdict |
|---|---|
| The first member starts as the leader of term 1, with no election | Not built. Requests reach the members seconds apart, and a leader copies the tablet to a member that lacks it. So it needs a barrier anyway, and also a new safety argument for a replica that is created twice. |
| The first member waits until all members have prompted it | Not built. It needs no second request, but each peer's arrival starts its own round of elections and reports. |
| Up to 1,024 replicas in one request, then a second request that starts ordinary elections | Chosen. No safety rule changes. |

With it, a request takes about 8 bytes for each replica and a report 3. Up to 16 commands of placements are in
flight. A server is sent the addresses of its peers, of servers that have ever moved, and its own sample of 64 to 127.

## Measurements

Single runs on 50 two-core machines with 12 servers each, 400,000 tablets. The earlier code was not run at this size,
and the parts of the first row were not measured apart.

| Version | Creation, s | Elections | Leader master afterwards |
|---|---|---|---|
| Rounds, packed reports and the sample | 11.4 | 580,000, with 470 demotions | 0.5 cores; the cluster never settled |
| With pooled demotion evidence, 16 peers, and a balancer that compares counts first | 4.7, 4.2 | 399,000 in the first 10 s | 0.10 to 0.11 cores |
| With election retries on a grid (packed-servers.md) | 4.0, 4.2 | 401,344 | 0.09 to 0.11 cores |

In the first row, about 65% of the master's profile was the leader balancer. It examined every tablet of every server
whose count had changed, also within the tolerance and after its limit of transfers.

## Wrong guesses

- Packing the reports was expected to make them several times cheaper. In `master_benchmark 3000 2000000 250`, reading
  all of them took 2.9 s before and 4.2 s after, at different loads of the machine. The cost is the cache misses of the
  catalog lookup, not the parsing. New followers in a large report now need no lookup, and a sum of hashes shows whether
  the inventory equals the catalog.
- Raft's `Member` has 24 bytes, and the master's own had 16. A bit-field with `[[no_unique_address]]` would have kept
  the size, but changed the deduced type of `added_index`. So one `Configuration` type costs 60 MiB at this size.

## A power loss

After a restart of 48 processes with 1,000,000 tablets on one busy machine, the leader master used 9.1 s of CPU, and
a follower 1.6 s. The difference was the planner and the balancer, which visited changed tablets in the order of the
reports. The worklist is now a set that is read in ID order, and the balancer waits while the planner has a backlog.
In one run each, all tablets were back after 11.0 s before and about 9.3 s after. The leader's CPU time in 20 s did not fall,
since balancing then starts sooner.

## An idle master

A heartbeat costs a master 70 to 100 us, of which a third is waking up. No function of the product has over 4%. So the
interval now limits heartbeats to about 1,000 a second, instead of 2,000 at 3,000 servers. The price is that a silent
server is noticed after 7 s instead of 6, and that its repair starts up to 2.5 s before the delay has passed since the fault.

## All of `wide`

One run of ace1493 on 250 two-core machines with 12 servers each, shortened to 10 s of warm-up and 35 s of traffic at
2,054 rows/s. A script kept the links between the machines open. The run passed its checks. The power loss came afterwards.

| | Measured | Target |
|---|---|---|
| Creation | 34.0 s, no master election | 30 s |
| Longest write outage with one machine stopped | 0.51 s | 0.4 s |
| Repair of 24,000 replicas, by the master's log | 3.18 s | 3 s |
| Leader master without traffic | 0.2 to 0.86 cores and 595 MiB; leadership transfers never stopped | 0.1 cores |
| Follower master without traffic | 0.11 to 0.17 cores | 0.1 cores |
| Power loss of everything | The leader master had not recovered after 37 s | 10 s |

A machine's servers used 0.36 cores and 22,000 TCP segments/s under traffic, and 0.08 cores and 3,900 without.

After the power loss, both followers listed all 2,988 running servers within 8.5 s. The leader listed 1,361 after 30.7 s.
It was paused at 37 s, and its successor counted no unavailable tablet at 39.5 s. The hypothesis, not profiled, is that
planner steps of 10 ms starve the queued reports, which get 1 to 4 ms. The planner should then yield while reports are
queued. The read-back afterwards gave no result before its timeout, and one machine had lost its links. So durability
across a power loss is confirmed only on 50 machines, where recovery took 2.9 s.

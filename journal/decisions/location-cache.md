# Scanning 1,900,000 nearly empty tablets

## Problem

A new client needed 47 s and 1 GiB. Its cache was one sorted vector of tablets, and a page of one range inserted into
all of it. Each tablet then had a 160-byte object, a 48-byte entry, 72 bytes in the scan and a call of about 200.

## Steps

| Step | Result |
|---|---|
| The cache is an array of 32-byte locations for each range, and a `Tablet` exists only for a call. Pages are varints, and sequential lookups get up to 32,768 tablets. A scan has a window of 65,536 calls, grouped by leader. | 380,000 tablets on 600 servers: 4.4 to 5.6 s, 3.3 to 4.3 s of CPU, 189 to 198 MiB. The cluster was not settled. |
| The first attempts go in one request for each leader, without a call for each tablet. The window is 32,768. | The same on a settled cluster: 0.98 s, 0.69 s of CPU, 145 MiB. 1,900,000 tablets on 2,800 servers of 14 machines, beside another such scan and leader balancing: 8.5 s, 285 MiB. |
| First pages are grouped by their current leader, instead of in runs of the planned order | Before it, a scan of 200,000 tablets sent 15,858 requests instead of 172 once two of 24 servers had stopped. |
| The locations of the next tablets are prefetched | 500,000 empty tablets on 48 local processes, three alternating runs: 0.41 to 0.43 s of CPU before, and 0.31 to 0.33 s after. |

The others are single runs. All are from Python, whose imports take 64 to 72 MiB of those figures.

## Wrong guess

A window was expected to make a call cost 0.5 us. It cost 4 us: 65,536 calls are 40 MB of scattered objects, and the
profile was `malloc` and cache misses in each of their five visits. A window that fits the processor's cache would need 460
round trips. So a scan that exceeds the window bypasses the dispatcher first. The price is that those first attempts
are not hedged: a silent leader costs the connection's timeout of 400 ms.

The simulator found one bug. A query that splits its groups scans with a token of all buckets, and the new planner
read only the token's first bucket: 5 of 150 seeds failed.

## Not built

- A second, compact cache for scans alone. Writers to such a table had the same quadratic cost.
- Streaming the locations. The timestamp needs an answer from every tablet first, so they would be fetched twice.

## All of `wide`

With ace1493 on 250 machines, a new client scanned 1,900,000 tablets in 5.64 s with 274 MiB. A second run took 4.32 s with
303 MiB. The targets are 5 s and 256 MiB.

# A lossy leader master delays new clients

`GrayFailureTest.LossyLeaderMaster/2` failed after cf0ab8b2: with 25% loss from the leader master, a new client's first scan took 335 ms, against a limit of 300.

**A wrong guess:** that commit, which makes clients follow splits, was suspected of adding a lookup. It only changed the random schedule.
A trace of every call of the slow clients showed three older faults of `MasterClient`.

| Fault | In the trace | Fix |
|---|---|---|
| A request for the leader used one route at a time. Each change of route cost two probe timeouts. | The direct route and the first relay each waited 200 ms for a retransmission. The second relay was first used after 160 ms. | Once the leader is silent, the request also goes through every other master. |
| The result of an earlier attempt was discarded. | The table's description arrived after 206 ms, and the client asked for 41 ms more. | Any attempt's result ends the call. It was computed after the call began, so it is as current as a later one. |
| A lookup that any master can answer went to the lossy one, through a relay. | 20 ms more | Such a lookup starts at a master with a direct route. |

The slowest request of each of the seeds 1 to 60, with all three fixes. They were not measured separately.

| | Mean, ms | 90th percentile | Maximum | Seeds over 300 ms |
|---|---|---|---|---|
| Before | 134 | 230 | 356 | 3 |
| After | 106 | 177 | 217 | 0 |

Seed 57 misses the test's other limit: a p99 of 27 ms against 23. There the masters' verdict on the lossy one changes five times in 3 s, and
a new client chooses it while it counts as healthy.

Seed 2 failed again after other commits had changed its schedule, with 314 ms: the direct route and both relays each waited for a retransmission.
The request now also takes two further direct connections, one at each later check. Seeds 1 to 60 then had a mean of 97 ms and a maximum of 210.
More commits had changed the schedules again, so that does not isolate this change's gain.

**Not built:** opening a table without the leader. A follower's answer is current if a majority of the masters have no later entry in their logs.
That would hide any failure of the leader from new clients, but needs a second read protocol for the catalog.

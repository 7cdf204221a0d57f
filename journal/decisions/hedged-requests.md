# Hedged and relayed requests

**Problem.** A client left a server only after 400 ms of silence, ten times what its followers now need to
replace it. A leader that only clients could not reach blocked its tablets for the whole fault (21 s measured).

## Options

| Option | Verdict |
|---|---|
| A shorter silence timeout | Not built. A wrong guess closes the connection and resends everything on it, which amplifies an overload. |
| Each service forwards per tablet at the follower | Not built: four services and the masters would each need it. |
| A hedge that the follower holds, and a relay in the RPC layer | Chosen. Holding existed. The relay is one header field, and serves every method. |

A race of two probes, direct and relayed, tells a dead server from a bad link, so no follower has to decide
between holding and forwarding. One held hedge per server suffices for a failover: its response lists the
suspect, and the client then hedges everything else at once. That is why the budget can be 5%.

Request latency has its own estimator. `FailureDetector` gives twice the recent peak, which suits the probes,
but one large batch would disable hedging for seconds. The 400 ms of the RPC layer remains as a backstop.

## Measured in the simulator
`GrayFailureTest`: 9 servers, 90 tablets, one seed, before writes were witnessed. The longest write took 35 ms when clients
could not reach a server, and 51 ms after a silent loss. A new client needed at most 57 ms with a degraded leader master.

## What was wrong
- **Outages of 200 to 240 ms after a 45 ms suspicion.** I suspected split votes. The trace showed the
  leader balancer: the master still counted the victim as live, saw it without leaderships, and transferred
  some to it. Servers now refuse a transfer to a suspect or degraded peer: 240 to 51 ms.
- **An idle client had earned no token,** so its first hedge waited for a probe too: 21 ms. The bucket now starts with one.
- **A new client chose a lossy master** whose first answer happened to be quick: p99 27 ms against 6. Masters
  now say in that answer that they are degraded.
- **Not solved:** a client whose link to a server loses 25% still waited up to 800 ms in one seed, since its probes
  often win.

## A `Writer` and an unavailable tablet
A write over many tablets stayed in the window until its last row was done. Counting only unresolved
bytes would also have removed the back pressure of an overloaded tablet. So a write leaves the window only
when all its remaining rows wait for tablets without a healthy leader. It keeps all its rows, because a schema
change encodes them again, and that needs a second limit of 512 MiB.

## A client with several bad links
`ClientWithBadLinksDeposesNobody` had passed by the choice of its seed: a request exceeded 300 ms with 17 of 48 seeds.
A round of probes kept its first relay candidate, or the current relay, even if that link was bad too. A round that lasts
three probe timeouts now also probes through the next candidate. All of 120 seeds pass.

## The second design
On real machines, gets took 410 to 504 ms after a silent loss, and writes up to 967 ms with 25% loss. `GrayFailureTest`
showed neither. With eight seeds, half of them with a round trip of 4 ms and 270 tablets, and with idle and new clients
that also write and scan, 69 of its 240 cases failed. I printed the attempts of each slow call, there and on real machines.

| Symptom | Cause | Change |
|---|---|---|
| An idle client's get took 402 to 420 ms, in 4 of 8 seeds | A mark of avoidance ends only when its server serves a call. With both other voters marked by old reports, the call had no hedge. | Marked voters are hedged to last. No seed fails. |
| The same risk with a second bad server | A call had one hedge, which nothing watched. | Three attempts, all watched |
| Read in the code: a lossy leader served one call, and reports about it were then ignored for 1 s | One constant covered avoidance and hedging. | A report always permits hedges. The backoff of avoidance grows from 20 ms. |
| Read in the code: a stalled scan connection looked healthy | The probe used another connection. | It uses the request's, and any input answers it. |
| Read in the code: every client with a relay probed up to 20 times per second, for 60 s | Timers | Requests drive the probes, twice per second. |
| An idle client's get *failed* when one server's certificate had expired | The second refusal was final, even from the same server. | It is final only once all voters are suspect. |
| A redirect took 17 ms on a 4 ms link | The server merged it with the results of slower tablets. | It is sent at once: 4 ms. |
| Writes of 630 ms at the onset of 25% loss | Early suspicion moved some leaderships, and the balancer moved others *to* the victim 60 ms later, before its verdict. | No transfer to a server for 1 s after it has lost a leadership: from 3 of 6 failing seeds to 0 of 8. |
| Up to 2.6 s on a congested link | Address probes timed out first, so the verdict said "new connections fail", for which no follower took over. | Followers take over after any verdict with a quorum: about 0.35 s. |

I had expected TCP's retransmission timeout and the fixed 400 ms to be the causes. They only set the length of a stall
once no hedge was possible, so both are unchanged.

A hedge of a request that is merely slow gains nothing, since the follower only holds it. Yet one token hedged all its
calls, at up to eight servers. Now one sample call goes first, and a hedge costs a token per request.

`LatencyEstimator` is gone. The hedge delay is twice the mean that `FailureDetector` keeps anyway. For a client
with one request per second that mean is its last sample, which may include a connection, so its p99 was 41 to 50 ms against
a limit of 38. A client that has been idle now hedges after two thirds of the delay.

### What only real machines showed
One run of 17 faults, 5 s apart, with the changes above.

| Symptom | Cause | Change |
|---|---|---|
| Writes of 747 and 1,033 ms *without* a fault | My own regression. A suspected leader redirected the call, and was elected again. Only its hedge went on, which the follower held for an election. | That redirect ends all attempts. |
| 376 to 598 ms | The first hedge went to a replica that had been removed after a full disk, and so did each later one. | The voter that redirected last is chosen last. |
| 388 ms, with a probe timeout of 160 ms | The late answers of a stuttering server had raised it, to up to 400 ms. | A probe's timeout is at most the hedge delay. |
| A stuttering server led for 5.6 s | Five servers had been slow in the minute before, which counted as general load. | That rule now applies only to masters. |
| 6.2 s with half of the peers cut | The quorum needed the victim of the previous fault, which was still catching up 11 s after its link had recovered. | Open; see gray-failure-runs.md. |

That run's scans say nothing: the analysts read the growing table by mistake.

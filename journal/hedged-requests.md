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

# Name resolution and hosts with several addresses

## Problem

A client could not connect at all if a DNS answer took 0.45 s, if the first name server was silent, or if a
name's first address dropped packets. One cause lay behind all three: the RPC client closes a connection after
400 ms of silence, and the lookup or the connection attempt died with it, so each retry started from nothing.
Asio also runs all lookups on one thread, so one unanswered name blocked every other, and `close()` waited for it.

## Options

| Option | Verdict |
|---|---|
| A longer silence timeout while connecting | Rejected without a run: failover to a server without an open connection would wait for it too. |
| c-ares | Asynchronous, with its own timeouts, but it bypasses NSS (`myhostname`, `resolve`, LDAP), so a name could work in every program but this one. Not built. |
| `getaddrinfo()` on detached threads, with a cache that outlives connections | Chosen. |

A cached result is kept while no name server answers, so a DNS outage does not affect a running process. At first it was also
used at once, however old, which [led connections to other servers](../bugs/connection-stays-with-wrong-server.md).

glibc waits 5 s for a silent name server. A new client resolves the masters and then the tablet servers, so it
would need 10 s. A first pass therefore sets the thread's `_res.retrans` to 1 s; if no server answers within that,
a second pass uses the system's settings. The price: with two name servers that both take over 1 s, a first lookup
takes 2 s longer.

Addresses are tried 100 ms apart (RFC 8305). That reaches only four within the silence timeout, so an overdue
address also moves to the end of the cached list. The test puts eight dead addresses first.

## 127.0.1.1

Debian maps a machine's own name to 127.0.1.1, so `--listen %H:7100` bound a loopback address. Listening on all
interfaces instead would silently widen what the operator asked for. The server now refuses to start if its listen
*name* is loopback while a master's is not, and the units listen on 0.0.0.0 and only advertise the name.

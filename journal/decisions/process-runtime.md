# The event loop and RPC

Options here were compared by reasoning unless a figure is given.

## The loop uses epoll directly

The first version used Asio only for readiness, since `async_read_some` needs a buffer for every idle connection. That cost
one `epoll_ctl` per read, and one or two more `epoll_wait` calls per iteration. Asio cannot keep a registration without an operation,
and does not expose its epoll descriptor, so `Poller` replaced it. libuv and libevent also run callbacks inside their poll, which
the phases below and `RunOrPost()` rule out.

| `proxy`, both clusters at once on a busy machine | System calls per row | CPU, us per row |
|---|---|---|
| Asio | 9.1 | 90.3 |
| `Poller` | 6.7 | 88.5 |

Silence detection must first see everything that is in the sockets. So the loop has explicit phases, one poll reports
every ready socket, and it polls again before it runs a timer. Sockets are level-triggered, which needs no list of
half-read ones.

Workers start on demand and exit after 5 s. With one condition variable, light load would rotate
through all threads and keep them alive, so idle workers form a stack.

## Silence

A check counts only the time up to the moment for which it was scheduled. The rest was a pause or a
busy loop. The first version reset the count whenever a connection had no call, so calls with
timeouts under 400 ms would have kept a dead connection for ever.

A ping can wait behind a large request. Counting the bytes that the socket accepts as a sign of life
fails on a slow link, because the kernel buffers megabytes. The server sends pongs by itself instead.

## Cost of a call

`io_benchmark`, two loops on loopback, CPU time of both sides. Three runs on a shared machine:

| Request | In flight | Microseconds per call |
|---|---|---|
| 512 B | 1 | 27, 61, 78 |
| 512 B | 64 | 1.5, 2.4, 2.5 |
| 100 kB | 4 | 47, 90, 94 |
| 4 MiB | 4 | 2653, 2376, 2567 |

Wake-ups dominate a lone call, so the frames of one loop iteration share a write.

## Descriptors

Idle connections could use every descriptor. The next log file would then fail to open, and that
stops the server. A connection whose descriptor number is in the top quarter of the limit is now
closed at once, which needs no counter because the kernel assigns the lowest free number.

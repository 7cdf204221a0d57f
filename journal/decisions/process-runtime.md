# The event loop and RPC

Options here were compared by reasoning unless a figure is given.

## Asio only reports readiness

`async_read_some` needs a buffer for every idle connection, and a server has thousands. So the loop
uses `async_wait`, and then reads into a buffer that exists only while a frame is incomplete. That
costs one `epoll_ctl` per read, where `async_read_some` would cost one failed `recv`.

Silence detection must first see everything that is in the sockets. A task posted to Asio runs
*before* the handlers of the next poll, and `poll()` never returns while handlers start new
operations that are ready. So handlers only queue a task, and the loop has explicit phases.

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

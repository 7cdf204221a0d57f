# A dying server closes its sockets before its memory is freed

**Problem.** The outage after SIGKILL was 0.11 to 0.20 s at the full load, and 0.04 s in `dense-light`.
The guess was the kernel's teardown of the address space, which precedes the closing of descriptors.

**Measurement.** A Python process with touched memory and accepted loopback connections was killed, twice
for each row, on a busy machine. Times are until the other end sees the close.

| Resident | Connections | Highest descriptor | Lowest descriptor |
|---|---|---|---|
| 10 MiB | 5 | 4, 5 ms | 4, 5 ms |
| 700 MiB | 5 | 196, 191 ms | 196, 192 ms |
| 10 MiB | 2,200 | 8, 7 ms | 58, 54 ms |
| 700 MiB | 2,200 | 199, 181 ms | 245, 224 ms |

So the guess held, and at that rate a kill of a server with 2 GiB would be found no sooner than a silent
loss. A second cost was not expected: sockets close from the highest descriptor down, and the listener and
the peer connections have the lowest.

| Option | Verdict |
|---|---|
| Transparent huge pages | Not tried again: they halved the throughput (page-cache.md) |
| A thread with its own descriptor table and a sentinel connection | SIGKILL ends all threads, and whichever is last frees the memory, so it works only most of the time. Not built. |
| A watchdog process that tells the peers | Needs the peer list, a message and TLS. Not built. |
| A child that shares the address space (`CLONE_VM`) and waits on a pipe | Chosen. The server's exit only drops a reference, and peers and clients need no change. |
| The listener at the highest descriptor | Would save up to 50 ms more. Not built: the target is met, and `block_inbound` relies on the order. |

**Result.** `dense/kill` on a shared machine, with the data in memory, alternately. The outage is the slowest
probe from the fault on, so in the runs marked * it is queueing on a host that other work saturated.

| Rows/s | Without | With |
|---|---|---|
| 200,000 | 0.24 s | 0.06, 0.07 s |
| 300,000 | 0.31*, 0.24* s | 0.31*, 0.06 s |

On a quiet 32-core machine at 400,000 rows/s, three runs with it gave 0.05, 0.06 and 0.07 s.

**Cost.** One more process, whose resident size repeats the server's in `ps`. The kernel's out-of-memory
killer, and a SIGKILL to the process group or the cgroup, end both processes, and the order of their exits
then decides whether the delay returns.

# Mutual TLS

TLS wraps the `Network` interface, so RPC, peer connections and HTTP all get it, and the simulator
needs none. The role is the certificate's `OU`. RPC does not compare host names: servers may change
address, every request names its cluster and server, and all nodes have the same rights.

Figures are from a 32-core virtual machine shared with other builds (load average 60 to 200).

## A wrong role

It was first answered with `PermissionDenied`. The client takes that to mean that the address now
belongs to another cluster, and suspects the server. A reader's write ended as `OutcomeUnknown`. It
is now `Unauthenticated`, like any other refused certificate.

## Congestion collapse of handshakes

`dense/freight` starts 2,000 clients, which open about 12,000 connections to 6 servers. With TLS at
100,000 rows/s, one of three runs had 6,499 requests time out, and another had latencies of 16 s.
Handshakes kept the loops busy for longer than the 400 ms silence timeout. Callers closed their
connections and started new handshakes, so the work already done was lost.

| Change, each on top of the last | Result |
|---|---|
| Handshakes get 2 ms per loop iteration, and a retry takes over the abandoned handshake | Both runs still failed, with 21,706 and 21,536 connections accepted in the measured 10 s. |
| Later handshake steps precede first ones | No failed request in four runs. The one with the same settings accepted 2,982 connections in those 10 s. |

The wrong guess was that a handshake is one unit. In TLS 1.3 the client is finished first and sends
its request, so it can no longer hand the connection to a retry. The server's check of its
certificate then waited behind thousands of new handshakes.

Starting 2,000 clients at once was still slow: their first requests took up to 9 to 21 s. Most of the
handshake CPU was generic big-number arithmetic, because this machine's OpenSSL configuration prefers
P-384 for the key exchange, and OpenSSL 3.0 has no fast code for it. Running handshakes
on worker threads, and session resumption, were not tried.

Nyala's contexts now prefer X25519. 2,000 new clients, 3 tablet servers, 1,000 rows/s, the first 10 s,
everything on 4 cores, three alternating runs at a load average of 70 to 90:

| | P-384 | X25519 |
|---|---|---|
| Slowest point read, ms | 10,879; 12,059; 11,534 | 209; 287; 332 |
| Median point read, ms | 1,786; 2,327; 2,425 | 1.2; 2.7; 1.2 |
| CPU-seconds of the servers | 17.2; 17.7; 19.4 | 11.8; 9.0; 9.5 |

The cost is that a host can no longer impose its own list of groups on Nyala.

## Cost once connected

`io_benchmark`, microseconds of CPU per call on both sides together, three alternating runs:

| Request | In flight | Plain | TLS |
|---|---|---|---|
| 512 B | 1 | 27, 61, 78 | 33, 95, 90 |
| 512 B | 64 | 1.5, 2.4, 2.5 | 2.7, 3.3, 3.7 |
| 100 kB | 4 | 47, 90, 94 | 143, 178, 176 |
| 4 MiB | 4 | 2653, 2376, 2567 | 7291, 6931, 8056 |

That is about 1 ns per byte and hop. A 444-byte row makes three hops, so the estimate is 1.4 µs per
row, against the 18 µs of server CPU that a row took without TLS at 100,000 rows/s.

`dense/freight` with `--set writers.rows_per_second=60000 --set warmup=20 --set duration=10`, three
alternating runs, all answers right:

| | Plain | TLS |
|---|---|---|
| Rows per server CPU-second | 30,206; 49,764; 26,613 | 36,970; 23,575; 27,279 |
| Highest server RSS, MiB | 501, 513, 506 | 554, 548, 565 |

The noise exceeds the difference in CPU, so this needs a quiet machine. The memory is about 23 KiB
for each of 2,150 connections.

At 400,000 rows/s on a machine of its own, three alternating runs gave 56,500, 59,900 and 60,300 rows per
CPU-second without TLS, and 51,300, 52,000 and 50,000 with it: 2.8 µs per row, twice the estimate.

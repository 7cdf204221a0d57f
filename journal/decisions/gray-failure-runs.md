# Gray failures on real machines

`bench/gray_failures.py` at c753561, on nine four-core tablet servers, three one-core masters and three four-core client
machines with a tunnelled network. The load is 40,000 rows/s in batches of 200. Each cell is the p99 from 1 s after the onset /
the longest request until the next fault, in ms. The target is twice the p99 of `none`, and 300 ms.

A fault has 36 to 76 scans, so their p99 is their maximum. Idle and new clients only read. The probe writes to the tablets
that the first victim led, so its maximum in `silent-loss` is the outage. No request failed, and no answer was wrong.
All rows were read back, except in the second run of `gray-one-server`.

## `gray-one-server`: three clusters at the same time
| Fault | Batch | Small write | Get | Scan | Idle client | New client | Probe |
|---|---|---|---|---|---|---|---|
| none | 63; 51; 57 / 84; 70; 73 | 29; 33; 39 / 59; 61; 46 | 18; 26; 24 / 35; 65; 42 | 48; 62; 71 / 48; 77; 71 | 31; 28; 30 / 38; 38; 33 | 34; 57; 56 / 50; 74; 62 | 53; 51; 48 / 55; 55; 50 |
| silent-loss | 59; 57; 65 / 126; 104; 94 | 33; 33; 37 / 76; 81; 54 | 18; 17; 21 / 47; 52; 48 | 59; 98; 73 / 73; 98; 73 | 30; 30; 34 / 47; 51; 86 | 36; 38; 49 / 37; 50; 56 | 51; 59; 58 / 92; 98; 112 |
| unreachable-for-clients | 63; 54; 62 / 197; 109; 158 | 35; 33; 38 / 115; 70; 82 | 20; 20; 22 / 102; 57; 99 | 62; 60; 60 / 147; 95; 174 | 34; 34; 44 / 50; 51; 53 | 42; 63; 51 / 82; 84; 53 | 52; 47; 55 / 158; 98; 113 |
| packet-loss-25 | 59; 54; 86 / 128; 118; 145 | 34; 31; 47 / 103; 51; 60 | 21; 19; 29 / 43; 59; 62 | 58; 85; 102 / 58; 85; 102 | 29; 28; 37 / 33; 37; 49 | 33; 41; 71 / 45; 80; 72 | 49; 43; 64 / 164; 77; 80 |
| packet-loss-5 | 62; 61; 112 / 209; 139; 186 | 37; 31; 60 / 62; 49; 103 | 25; 24; 35 / 59; 93; 79 | 78; 164; 137 / 299; 164; 176 | 35; 34; 44 / 39; 59; 75 | 42; 62; 58 / 46; 65; 66 | 50; 47; 100 / 95; 76; 123 |
| delay-100ms | 49; 65; 72 / 160; 124; 122 | 32; 37; 38 / 67; 60; 70 | 23; 27; 27 / 47; 67; 54 | 109; 70; 87 / 166; 145; 112 | 39; 49; 52 / 73; 63; 68 | 39; 70; 38 / 46; 87; 42 | 38; 51; 52 / 78; 139; 79 |
| link-10mbit | 61; 58; 58 / 217; 256; 492 | 33; 32; 33 / 119; 178; 164 | 23; 22; 22 / 81; 166; 104 | 117; 65; 61 / 240; 256; 236 | 45; 48; 45 / 51; 53; 59 | 45; 40; 54 / 51; 43; 68 | 48; 45; 47 / 184; 231; 209 |
| half-of-peers | 1032; 422; 55 / 2392; 2048; 737 | 32; 28; 28 / 512; 1507; 737 | 24; 22; 21 / 1376; 34; 62 | 1393; 205; 68 / 2163; 205; 516 | 39; 35; 32 / 54; 49; 58 | 40; 51; 35 / 51; 65; 41 | 43; 44; 46 / 100; 70; 95 |
| stutter | 124; 67; 42 / 203; 120; 133 | 61; 36; 23 / 112; 48; 61 | 33; 28; 16 / 62; 49; 55 | 168; 71; 63 / 262; 105; 150 | 49; 49; 34 / 59; 57; 45 | 53; 47; 28 / 77; 56; 33 | 102; 48; 32 / 178; 118; 135 |
| disk-20iops | 57; 57; 71 / 74; 154; 279 | 30; 30; 29 / 43; 54; 56 | 20; 22; 19 / 31; 48; 29 | 65; 62; 61 / 65; 95; 61 | 30; 37; 22 / 54; 47; 25 | 37; 49; 36 / 44; 84; 39 | 43; 46; 38 / 54; 111; 46 |
| full-disk | 133; 65; 47 / 219; 124; 81 | 61; 33; 29 / 211; 53; 57 | 26; 23; 21 / 57; 52; 29 | 137; 120; 119 / 158; 120; 119 | 33; 32; 26 / 55; 51; 34 | 38; 31; 43 / 40; 55; 46 | 135; 61; 41 / 188; 83; 62 |

- **Half of the peers misses in all three runs.** The cut-off peers had leaders again after 70 to 136 ms. In runs 1 and 3, the
  victim of the 10 Mbit/s link was still degraded, 8 s after that fault. In runs 1 and 2, another server was suspected during
  the cut. So each was probably a double fault, but these requests were not traced, and the row was not run alone.
- 10 Mbit/s took 492 ms once, at the onset.
- The batches' p99 is over 2x once, with the full disk. That of scans is over 2x once each with 5% loss, the delay, the slow
  link, the stutter and the full disk. That of small writes is 2.1x once each with the stutter and the full disk.

## `gray-other-faults`: one run, with faults of 10 to 13 s
| Fault | Batch | Small write | Get | Scan | Idle client | New client | Probe |
|---|---|---|---|---|---|---|---|
| none | 44 / 59 | 29 / 37 | 19 / 33 | 48 / 48 | 23 / 31 | 39 / 39 | 36 / 39 |
| half-of-peers-inbound | 50 / 215 | 31 / 70 | 17 / 27 | 65 / 65 | 31 / 34 | 37 / 50 | 40 / 182 |
| unreachable-address | 60 / 223 | 39 / 164 | 22 / 170 | 68 / 270 | 42 / 46 | 40 / 40 | 50 / 188 |
| bad-client-link | 63 / 105 | 38 / 98 | 46 / 72 | 76 / 81 | 62 / 74 | 71 / 71 | 56 / 63 |
| lossy-client-link | 112 / 166 | 35 / 53 | 22 / 68 | 82 / 82 | 28 / 71 | 75 / 75 | 57 / 57 |
| flapping | 73 / 117 | 31 / 80 | 19 / 75 | 97 / 143 | 31 / 33 | 37 / 37 | 40 / 119 |
| half-of-peers + delay-40ms | 242 / 365 | 126 / 193 | 51 / 213 | 369 / 467 | 105 / 158 | 67 / 70 | 71 / 242 |
| master packet-loss-25 | 42 / 56 | 27 / 42 | 18 / 23 | 56 / 56 | 23 / 24 | 91 / 91 | 34 / 41 |
| master stutter | 32 / 75 | 20 / 61 | 14 / 21 | 37 / 39 | 21 / 36 | 30 / 82 | 29 / 78 |

A relayed get takes one more round trip, which is over 2x for the third of the clients that have the bad link.

## `gray-locations`: one run, with TLS
`delay-100ms` hits a whole location. The final cluster check failed, as it should, on the expired certificate.

| Fault | Batch | Small write | Get | Scan | Idle client | New client | Probe |
|---|---|---|---|---|---|---|---|
| none | 41 / 56 | 30 / 52 | 29 / 47 | 54 / 54 | 49 / 55 | 57 / 58 | 44 / 50 |
| stutter + packet-loss-25 | 135 / 315 | 77 / 104 | 28 / 69 | 242 / 266 | 63 / 64 | 98 / 98 | 158 / 190 |
| delay-100ms | 393 / 901 | 59 / 483 | 36 / 983 | 377 / 451 | 62 / 69 | 70 / 70 | 688 / 991 |
| expired-certificate | 48 / 74 | 31 / 48 | 21 / 37 | 93 / 93 | 69 / 88 | 82 / 82 | 50 / 58 |

Both multiple faults miss. A victim of the first was still degraded for 1.3 s of the second, and one server of the slow location
was demoted 0.7 s after the others.

## `gray-zones`: one run
Every server delayed its packets by 14 ms, so all servers were 30 ms apart, and 16 ms from the clients.

| Fault | Batch | Small write | Get | Scan | Idle client | New client | Probe |
|---|---|---|---|---|---|---|---|
| none | 130 / 160 | 83 / 115 | 76 / 86 | 116 / 119 | 86 / 88 | 217 / 227 | 78 / 83 |
| silent-loss | 221 / 393 | 150 / 262 | 76 / 219 | 197 / 438 | 100 / 101 | 221 / 233 | 211 / 369 |
| packet-loss-25 | 225 / 598 | 120 / 385 | 82 / 248 | 377 / 688 | 180 / 193 | 213 / 213 | 211 / 520 |
| unreachable-for-clients | 401 / 496 | 139 / 340 | 110 / 344 | 438 / 446 | 207 / 279 | 223 / 315 | 418 / 463 |

Every row misses 300 ms.

## Release 0.2.0: one run
This is the run in `docs/images/gray-failures.png`, beside run 1 above. It is from other machines, its analysts scanned the growing
table, it had no idle or new clients, and its rows were not read back. Its repetition was lost to a start time that had already passed.

| Fault | Batch | Small write | Get | Scan | Idle client | New client | Probe |
|---|---|---|---|---|---|---|---|
| none | 34 / 53 | 18 / 34 | 17 / 28 | 36 / 36 | - / - | - / - | 41 / 50 |
| silent-loss | 53 / 471 | 26 / 422 | 23 / 422 | 446 / 446 | - / - | - / - | 51 / 500 |
| unreachable-for-clients | 19923 / 21234 | 18088 / 21234 | 17826 / 21496 | 20447 / 20972 | - / - | - / - | 20185 / 21234 |
| packet-loss-25 | 1786 / 2425 | 496 / 1245 | 401 / 3539 | 2261 / 2261 | - / - | - / - | 1835 / 2294 |
| packet-loss-5 | 221 / 606 | 30 / 133 | 39 / 315 | 274 / 274 | - / - | - / - | 201 / 319 |
| delay-100ms | 446 / 532 | 229 / 418 | 223 / 252 | 532 / 532 | - / - | - / - | 451 / 475 |
| link-10mbit | 647 / 2884 | 33 / 1040 | 270 / 2687 | 1688 / 1688 | - / - | - / - | 46 / 811 |
| half-of-peers | 154 / 1196 | 39 / 219 | 133 / 762 | 291 / 1032 | - / - | - / - | 93 / 1130 |
| stutter | 885 / 1016 | 430 / 688 | 332 / 827 | 1130 / 1130 | - / - | - / - | 926 / 1032 |

Without a fault, its batch p99 was 34 ms, against 41 to 63 ms in the five runs without a delay above. The cause was not isolated.

## In the simulator
With seeds 1 to 8, 8 of the 240 cases of `GrayFailureTest` fail, against 69 at the start. The double fault had a limit of 300 ms
then, and has one of 1 s now. With seeds 9 to 24, 21 of 432 fail.

| Case | Failing seeds of 24 | Worst |
|---|---|---|
| A cut-off server and a delayed one | 4, 6, 12, 24 | 2.2 s. In a traced seed of an earlier build, a candidate waited for a vote that the cut-off voter could not get witnessed. |
| A slow link | 4, 8, 12, 16 | Scan p99 214 against 24 ms; 327 ms |
| Load that follows the leader master | 5, 13, 14, 20, 24 | Further elections |
| A cut-off leader with a degraded follower | 4, 24 | 330 ms in seed 4 |
| No new connections | 18 | 314 ms |
| Packet loss; and most cases | 6; 16 | The p99 of writes; of gets, just over 2x |

Two more causes were traced there. A lossy leader had the longest log, won the next election, and stalled: a first
candidate now ignores its pre-vote. And one delayed peer pushed the frame pacer over its threshold, which doubled all gets: a degraded
peer's frames no longer count. Neither change was measured alone.

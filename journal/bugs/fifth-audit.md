# The fifth audit

A model that wrote none of the product checked release 0.5.0, from da6d392d to d390d80d, against the brief and the
[guarantees](../../docs/guarantees.md). It is a model's review, not a person's. It met one wrong answer, whose fix already existed,
and one hang, which is open. On d390d80d it found no lost, repeated, stale or wrong answer.

## Findings

| # | What happened | State |
|---|---|---|
| 1 | At da6d392d, with two of five machines killed, a mirror by a scan and a change stream lost 4 rows of a replaced range. | [Fixed](stream-drop-deletes-replacing-range.md) by 626a2fa1. Since then 22 mirrors were refused, and none was wrong. |
| 2 | In that record, rows of the replacing range had timestamps below the drop's. A consumer that orders both by timestamp deletes them. | The manual now says so. |
| 3 | A client was cut off after its increment was applied. The tablet split, and all servers then lost their disks one at a time, with a healthy cluster in between. The write waited for 600 s, and its outcome stayed unknown. It was applied once. Without the losses it succeeds. | Open, in the known issues and the guarantees, and without an expected-failure test. Only the parent has the retry records, and it is not repaired. |
| 4 | Java's `OutcomeUnknownException.retry` returns only a timestamp, so a retried write without row errors loses its ignored rows. | Open; found by reading |

## The promises, and how each was checked

A new workload, which is not in the repository, has three Java processes, and so uses the C interface, and one Python process. Each machine has
a network namespace and a loop device, and each tablet server 64 MiB. A power loss discards unsynced data. The writes' timestamps give their
order, so the checker replays the manual's rules and compares every answer. No search is needed.

| Promise | Check |
|---|---|
| Durability | Every row after a final power loss of all machines. One table has 110 MB of incompressible rows, and its history. |
| Exactly once; `Unavailable` means not applied | Timeouts start at 20 ms, and each unknown outcome is retried. The replay has exactly the acknowledged writes. |
| Order | Timestamps agree with real time, and with the calls of a pipelined writer. |
| Conditions, atomic writes, version columns | The row errors and ignored rows of all five operations, on contended and owned prefixes. Columns are added and dropped meanwhile, and Arrow buffers are overwritten once a call returns. |
| Linearizable gets | Each fits a position in the replay between its start and end, and not before that of an earlier get. |
| Snapshots, delete vectors | Scans of the present, the past and the future, of tokens, of followers and of changes, and counts. Histories of 20 or 30 s let compactions discard versions. |
| Change streams | Three consumers get exactly the replay's versions, in order and above their resolved timestamps. They often continue from a cursor in a new client, and read everything again at the end. |
| Streams across range drops | A mirror equals a scan at its resolved timestamp. |
| Splits, manual and automatic | All of the above. 2 to 150 ms after a burst of splits, all servers are killed, stopped, paused, cut off from each other or lose power. |
| Moves by load | A hot reader moves between servers, and a fault follows the master's next transfer or move. |
| Write pacing | Disk reads take 30 to 100 ms, so that the compactions of one tablet fall behind. |
| Resumable copies | Copies of one large tablet at 25 MiB/s, with three faults during each repair. No metric shows that a copy resumed. |
| A minority refuses; repair | No call starts and succeeds in a minority. Except with delayed reads, each round of faults ends healthy within 100 s, with equal checksums. |
| Grants | With TLS, each grant or revocation is followed by a kill or pause of one server, the masters, or all. No later call contradicts it, and no refused write is stored. |
| Atomic DDL, SQL, and the other promises | The repository's history test |

The other faults were one-way and partial partitions, lost packets and replies, resets, frozen and full disks, drains, wrong clocks,
wiped and rolled-back disks, damaged logs and extents, and forced recoveries of tablets and masters.

Not checked here: standby tables, purges, upgrades, backups, Flink and Spark, a program in C itself, and more than seven machines.

## Runs

One shared 32-core machine, at a load average of up to 150. Each run had four to eight cores and 60 to 270 s of load. Half of the Java
writes are atomic, and 60% conditional.

| Commit | Runs | Faults | Java writes | Gets | Scans | Streamed versions | Splits | Transfers and moves by load | Paced writes |
|---|---|---|---|---|---|---|---|---|---|
| da6d392d | 10 | 319 | 2,112,156 | 881,045 | 15,279 | 5,797,722 | 886 | 1,531 and 117 | 138 |
| a5544ae3 | 7 | 309 | 1,376,748 | 337,443 | 12,738 | 3,698,933 | 996 | 497 and 129 | 19 |
| 3bec1f34 | 2 | 62 | 213,673 | 76,313 | 2,285 | 930,738 | 134 | 135 and 1 | 11 |
| **d390d80d** | 3 | 101 | 575,002 | 267,752 | 13,430 | 1,693,902 | 306 | 302 and 43 | 2 |

The Python process wrote another 9 million rows, and 30,376 writes were retried after an unknown outcome. Pacing was reached in six
runs, but refused few writes, so its coverage is thin. Grants had 83 changes and faults, and 64,278 calls; 15 and 11,926 of them on d390d80d.

The history test passed all 16 checkers:

| Commit | Seed | Seconds | Faults | Writes | Gets | Scans | Longest wait for health |
|---|---|---|---|---|---|---|---|
| 3bec1f34 | 501 | 200 | 68, of 50 kinds | 309,948 | 278,280 | 18,547 | 26.9 s |
| **d390d80d** | 502 | 90 | 23, of 16 kinds | 120,461 | 103,238 | 7,594 | 6.9 s |

Two directed checks found nothing more. About 50 invalid or extreme arguments of the new Java calls each gave the right result or a
refusal. Eleven minutes after a split, which is longer than its parent is kept, an old token, cursor, open stream and location cache gave the right rows.

## Can the checker fail?

It detects each of 15 mutations of a record of d390d80d. Among them are a lost row, an increment that is applied twice, an applied write that
was `Unavailable`, a false condition that succeeds, a stale get, a missing or repeated version, and an early resolved timestamp. The check of
grants fails if grants and revocations are exchanged. Finding 1 was a real failure.

Five runs reported violations that were none. Nobody else has reviewed the two changes of the checker.

| Report | Cause |
|---|---|
| A new range was refused with two live servers | Documented. The checker now allows it. |
| A get succeeded while no server reached another | The client reached all of them, and can confirm a leader itself. The get was linearizable. That fault no longer forbids gets; a client in a minority still may not get an answer. |
| Streams failed after forced recoveries | Documented. Writes, gets and scans of that run were right. |
| A stream raised `SnapshotExpired`, in two runs | It was behind by more than the history of 20 or 30 s, once through the delayed reads. |

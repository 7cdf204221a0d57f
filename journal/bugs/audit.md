# The audit

A model that wrote none of the product listed its promises again, reviewed the checks that others had
changed, and extended the [history test](../decisions/history-test.md). It read the rejoin check and the
simulator's checkers before it wrote the new workloads, but not the write, scan or storage code. The [second audit](second-audit.md) has the
later findings, and the runs at the last source change.

## Promises and their checks

"New" marks what the history test did not check before.

| Promise | Source | On real processes under faults |
|---|---|---|
| An acknowledged write survives while a majority does | Brief | Linearizability, snapshots, bulk rows. A kill does not test syncs. |
| Gets are linearizable | Brief | Porcupine |
| A scan includes the write at its timestamp, and repeats | Brief | Both snapshot checkers |
| The same from followers, and at a future timestamp | Client manuals | New |
| Exactly once, in order per key | Brief | Sequences, Porcupine |
| The same for rows of megabytes | Schema design | New |
| A minority refuses; never two leaders | Brief | Minority, Porcupine. New: intervals of outside faults |
| DDL is atomic, also for stale clients | Brief | DDL |
| `AlreadyExists` had no effect; one creator wins | Python manual | New |
| A lost replica is replaced within minutes | Brief | Convergence |
| Every type, default and null round-trips; row errors are exact | Python manual | New: typed rows |
| Filters, projections, order, limits and tokens give the snapshot's rows | Client manuals | New: typed rows |
| A snapshot lasts for its retention | Guarantees | New: typed rows |
| Empty and restored disks are detected | README | Wipes and rollbacks, but see below |
| Damaged disks are detected | README | New: `damage_extents`, `damage_log` |
| Drain, master changes, rolling restart | Operations | Faults of those names |
| Maintenance mode, and TLS, under faults | Operations, Security | New |

A [second audit](second-audit.md) added availability, the analytic readers, backups and five replicas,
and lists what the history test still does not check.

A workload that delayed `retry()` by minutes was written and discarded. The client keeps resending by
itself, so a late `retry()` reaches no server and tests no retry record.

## Finding: the rollback window was wider than documented

Three tablet servers, default settings. C is killed, and the running B's directory is copied. A and B
acknowledge a write. After a delay, A and B are killed, B gets the copy back, and servers start. Each cell
is the number of 6 runs that lost the write; 24 tablets, or one where marked.

| Servers that start | Commit | 0 s | 0.1 s | 0.25 s | 0.6 s | 1.1 s |
|---|---|---|---|---|---|---|
| A, B and C; masters were killed too | 5342b3a | 4 | | 4 | 0 | |
| The same | 6bd53ef | 0 | 0 | | | |
| The same, with C paused and not killed | 6bd53ef | 0 | 0 | | | |
| B and C; masters kept running | 5342b3a, one tablet | 6 | | 2 | 0 | |
| The same | 6bd53ef | 6 | 5 | 3 | 0 | |
| B and C; masters were killed too | 5342b3a, one tablet | 6 | | | 4 | 0 |
| The same | 6bd53ef | 6 | 6 | | 3 | 0 |

The manual had three errors. It said that the witnesses must be unreachable, but the first row has all
of them. It said that only a power loss erases what a witness saw, but a kill does. It suggested that
the checksum comparison reports the harm, but that was clean in every run, because A's log is overwritten.

My first script had one tablet, and lost nothing in the first row's sequence. With 24 tablets it did,
probably because each tablet ranks its candidates differently.

6bd53ef fixed the first row ([replica-identity.md](../decisions/replica-identity.md)). **The rows with A down still
lose acknowledged writes.** From what B and C know, they equal a power loss after which A never returns,
and that must recover. Only evidence outside the log, such as a changed inode, or a master's
acknowledgement of each write could tell them apart.

## Finding: snapshots expired early

The short history test failed once, at cd656e4: a snapshot expired after 17.2 s of a 20 s retention.
The recorded write timestamps were then 4.7 s ahead of the wall clock. Each restart moves the hybrid
clock to its durable bound, up to 1 s ahead, and quick restarts add up. Any reader's scan can add 10 s.
The history floor followed that clock, and now follows the wall clock.
`SnapshotTest.FutureScanDoesNotShortenTheRetention` fails without the change. I did not look at whether
the same lead shortens the 10 minutes of a retry record; that could only leave an outcome unknown.

## Reviews of changed checks

| Change | Verdict |
|---|---|
| Simulator: a scan is checked once in real time and once in timestamp order | As strict as the promises. No promise orders the timestamps of two scans. |
| A second wipe needs a surviving majority | Correct: that is the promise's assumption. |
| `replica_move` skips tablets without a command | Correct: the repair planner skips tablets in creation too. |
| A read precedes the final write | Accepted. The unknown outcome is documented, and stale writes still run during the faults. |
| The log's size bound is at least 512 KiB | Accepted. It is no promise, and still catches growth. It checks nothing in seeds with the default 4 GiB. |
| Both searches settle and order unknown outcomes; later, breadth-first (9915bec) | Sound: each step only narrows the orders. `ExhaustiveSearchTest` now compares both with a full search on 10,000 histories. |
| With a shrunken log, repair is required only after the load | Accepted. The default log has the same limit at 8 GiB per copy, which the manual did not say and now does. |
| A final drop may find no table (9915bec) | Stricter than before: the history must explain it. |
| Durability checker and forced recovery (0dd3b56) | They only add checks. |
| That checker skips votes and entries of tablets without a command (1001e78) | Accepted. Such a tablet has no write to lose, and the check of one leader per term still covers it. |
| Forced recovery runs only without a latent bit flip (9d6d49b) | Correct: the flip would be a further lost replica. |
| `MemoryLimiterTest` allows 85% of the limit instead of 75% | Accepted as a change of design: 75% is where shrinking starts, and the promise is the limit. |
| History: DDL may fail for lack of servers | Atomicity was checked, but a cluster that kept refusing creations passed. The healthy cluster must now create a table at the end. |
| History: a write to a dropped range may stay unknown | Accepted. It is documented, and allowed only for dropped ranges. The checker does not require a fault at that time. |
| `SlowDisksAndAFollowerThatResumesDeposeNoLeader` lost its election count | Too weak. The count is back, on 100 seeds instead of one. The product has passed it since some later change. |
| `LeaderWithAHungDiskIsReplaced` used 2 s | Too weak. It uses the default: no election at 4.5 s, and one per tablet by 5.5 s. |
| `ReadTablet` in the DDL tests retried on `NOT_LEADER` | Undone. 6bd53ef fixed the server's answer instead. |
| Schema tests and a fuzzer lost cases | Accepted: their three functions had no caller and were deleted. |
| `make test-threads` leaves out the test of a signal at start | Accepted with a doubt. The test still runs in the ordinary build, and the handler is installed before the port opens. The cause was [found later](../decisions/one-event-loop.md), and the test runs there again. |
| The `scaling` workloads may have 3 servers | Correct: they are new, and their count is checked exactly. |
| Other changes to tests since 0.1.0 | New cases, or new signatures with the same assertions |

## Planted bugs

One run of 30 to 70 s each, with one or two kinds of fault.

| Bug | Caught by |
|---|---|
| A follower scans without having applied the fence | Both snapshot checkers, linearizability, typed rows |
| A creation in progress gives `AlreadyExists` | Concurrent creation |
| Checkpoints leave out retry records, which the first version missed | Exactly once, snapshots; one key in 70 s of `drop_replies` |
| Segment checksums are not verified | Typed rows, convergence |
| Blocks of decimals claim to have no null | Missed at first: few scans had that predicate on that type. Typed rows caught it after ten counts were added to each scan. |

## Runs

On one shared 32-core machine, at load averages of up to 190. Seconds are those requested for the load.

| Commit | Seed | Seconds | Options | Writes with a result | Longest wait for health | Result |
|---|---|---|---|---|---|---|
| 5342b3a | 51 | 420 | | 158,021 | 25.8 s | Passed |
| 5342b3a | 52 | 420 | 600 tablets | 94,842 | 92.7 s | A server ended with SIGHUP |
| ac11aeb | 53 | 300 | | 75,138 | 15.4 s | Passed |
| 530c10b | 54 | 300 | 600 tablets | 111,299 | 21.0 s | Passed |
| 72c73e9 | 55 | 300 | TLS | 163,044 | 7.6 s | Passed |
| e346f28 | 56 | 480 | `--pause 0.006` | 419,762 | 34.3 s | Passed |

The SIGHUP came from the shell that had started the run: it exited while that server was paused. The
same sequence ends a paused `sleep`. The other ten checkers passed. In that run, a repair of 1,129
tablets took 35 s at a load average of 170; what delayed health for the rest of the 92.7 s is unknown.
Health events now record the causes. In seed 56, the repair of one tablet of `sequences` took about 20 s. I
did not find out whether that was its size or the learner's timeout.

### At the end of this audit

At ca31182, for 37.5 minutes in all. The first four ran side by side, and injected 632 faults of all 28
kinds. Every checker passed in every run, and so did `pytest tests/history`.

| Seed | Seconds | Options | Writes with a result | Gets | Longest wait for health |
|---|---|---|---|---|---|
| 61 | 480 | 3 clients | 334,319 | 227,499 | 3.0 s |
| 62 | 480 | 2 clients, 600 tablets, `--max-fault-seconds 3` | 205,910 | 141,512 | 4.0 s |
| 63 | 480 | 3 clients, TLS, `--max-fault-seconds 2` | 318,015 | 217,385 | 11.5 s |
| 64 | 480 | 2 clients, `--pause 0.008`, `--max-fault-seconds 4` | 336,892 | 235,384 | 7.0 s |
| 65 | 330 | 3 clients, six kinds of fault, `--max-fault-seconds 12` | 309,132 | 196,241 | 1.3 s |

The injector keeps rollbacks outside the window above, so these runs say nothing about it.

### Real machines

At 6bd53ef, 3 masters and 5 tablet servers ran on their own virtual machines, and the clients on a
ninth, for 460 s. The faults came from outside, and the record does not list them: four power losses of
all eight servers, one of all tablet servers, one of all masters, four of one server, four partitions of
one tablet server (two one-way), a pause of 15 s, and 12 s in which the clients reached only a minority.

All checkers passed, on 523,120 writes with a result, 305,438 gets and 33,644 scans. None of the 2,213
calls inside the minority interval succeeded. This was not repeated at the final commit.

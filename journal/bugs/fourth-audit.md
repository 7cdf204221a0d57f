# The fourth audit

A model that wrote none of the product checked the changes from a2b2edb to ace1493 against the brief and the
[guarantees](../../docs/guarantees.md). It is a model's review, not a person's. It found no lost, repeated, stale or
wrong answer. It found three checks that were weakened after they had failed, and two that lost some coverage.

## The promises that the changes put at risk

| Promise | Change | Checked by |
|---|---|---|
| Durability, exactly once, repeatable scans | A new leader serves before its first entry commits | The existing checkers. In the code, a fence still waits for that entry, and a definite refusal rests on committed state. |
| Linearizable gets | The client confirms the leader | New: serial readers, and `depose_leaders`. All earlier readers shared busy clients. |
| Durability | Logs with lost records are rebuilt | `destroy_log_records`, `fail_log_reads` |
| Snapshots | Merge on write, and counts without pages | New: `check_row_counts`, and the comparison below |
| A statement sees all acknowledged writes, in one snapshot | Only matching tablets fix it, and it may execute twice | New: five forms of statement without a timestamp, checked as gets. Every earlier statement had a timestamp. |
| Atomic DDL, with any cached locations | The packed cache, and bucket counts per range | New: `check_replaced_ranges` |
| No range is dropped before its retention ends | Rolling ranges | The same |
| `Unavailable` means not applied | Hedging | The existing checkers |
| | A full disk ends a write early | Only read: it takes the path of a timeout. The history fills no disk. |
| Snapshots | A longer history retention | Only read: the history floor is stored and never falls. |
| | Windowed scans | Only read. They start at 32,768 tablets, a limit that the simulator lowers. |

Not checked here: feature levels and rolling upgrades, the C and Java clients, incremental backups, clock jumps,
power loss, and more than a dozen servers.

## History test

One shared 32-core machine, at a load average of about 30 to 60. Seconds are those requested for the load. Each run
injected all 50 kinds of fault, and passed all 16 checkers. The counts are of calls with a result.

| Commit | Seed | Seconds | Options | Faults | Writes | Gets | Scans | Longest wait for health |
|---|---|---|---|---|---|---|---|---|
| 44adf42 | 405 | 150 | | 63 | 128,461 | 124,598 | 9,026 | 6.9 s |
| ace1493 | 411 | 600 | | 132 | 368,321 | 370,655 | 25,054 | 20.5 s |
| ace1493 | 412 | 240 | 120 tablets | 85 | 86,276 | 79,171 | 6,231 | 7.7 s |
| ace1493 | 413 | 240 | 5 replicas, TLS | 69 | 77,463 | 65,409 | 6,278 | 6.6 s |

Two earlier short runs failed through mistakes in the new workload: a missing import, and no allowance for the
documented case of a write to a dropped range whose outcome stays unknown.

**Can it see a stale get?** I built a client that accepts the leader's answer without a follower's term. Three runs of
15 to 20 s, with 10 to 12 deposed servers each, found one stale get, none, and one. My first two versions of
`depose_leaders` found nothing themselves, probably because vote requests reached the paused server's sockets before
the packet filter took effect. The third pauses all tablet servers meanwhile, and found the last one. So detection is
possible but rare, and a single run of the whole test would probably miss that bug. `point_read_test.cc` has the
directed tests.

**Storage.** A script that is not in the repository overwrote and deleted 7.1 million rows in 14 tables of up to
150,000 keys, on one server with 128 MiB, at 658dd96. All 3,360 random statements, at current and past timestamps,
gave DuckDB's result on a model: counts, `IN` lists, groups, ordered limits and joins.

## Reviews of changed checks

I read these changes, and ran none of the C++ tests.

| Change | Verdict |
|---|---|
| The simulator loses no third witness of a server (693f454, 28e2c87) | **Weaker,** after failing seeds. The limit remains in the product: such a group has a live majority, and commits nothing until an operator names the lost witnesses. |
| `StepFromIdleToSaturatedProcessorsMovesNoLeadership` ignores the witness calls of the first 2 s (6b7cf04) | **Weaker.** Its author reports that 8,024 calls had failed the bound of 7,200, about 6,500 of them in those 2 s. The checks of elections are unchanged. |
| `CutOffServerAndADelayedOne` allows 1 s | **Weaker** than the 300 ms of the other gray failure tests, at which it failed before it was committed. It is new, so it records a missed target and no regression. |
| `test_each_tablet_recovers_from_its_most_recent_replica` completes the elections first (8dddf29) | The same assertions on a narrower case. The inferred cause fits the code: after a gap, a term's first entry does not prove its predecessor, so an intact replica counts as damaged and loses its later entries. With a second damaged disk, that tablet would need a forced recovery, which may lose writes. I did not reproduce it. |
| The cancelled query has slower patterns (8dddf29) | Accepted. It must still run when it is cancelled. |
| `CreationSurvivesTheLossOfTwoServersAndLeavesNoGarbage` has no leader balancer (2dd0d45) | The same assertions, but transfers no longer overlap with its faults. A read that retries would have kept that. |
| The simulated operator names all lost witnesses (5cf9e07, 221aeb1), and waits for live servers before a recovery (ea8670f) | Accepted: the manual says both. |
| The background lane's limit rose from 2 to 3 ms (5eac6fd) | Restored by ec13cd4 |
| The durability checker allows a commit in the previous term | Accepted. It demands a durable quorum of votes with equal logs. It would allow that of masters too, which must not do it. |
| `CheckEmpty` allows the directories of a forced recovery; a lost majority needs settled voters (fb8c73f, eecc570) | Accepted |
| Quarantine tests move the directory themselves | Accepted. Their damage is now repaired, which they also test. The simulator still causes a quarantine by damage. |
| A repeated copy is tested with a state of constant size (3f630ea) | Accepted. The test is newer than a2b2edb, and the older one keeps its 60 s. |
| `GrayFailureTest` | Stricter: the same limits and first seed, with a second seed and more clients |
| The relay test writes while it counts probes; the sole witness's test has a replica | Accepted. Both would otherwise no longer reach their mechanism. |
| The spare log files are counted directly; tests of the straggler tracker, the pacer and the scheduler; Raft transcripts | Accepted. They follow their mechanisms. |
| The tests of the metrics' format and of markup in names are gone | Accepted. `promtool` and `test_status_pages.py` replace them. |
| The full disk test has a timeout of an hour | Stricter |

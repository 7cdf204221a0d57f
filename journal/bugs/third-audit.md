# The third audit

A model that wrote none of the product checked the changes from fd4dc8a to 776e850 against the brief, the README
and the guarantees. It is a model's review, not a person's. It found no lost, repeated, stale or wrong answer.

## Findings

| # | What happened | State |
|---|---|---|
| 1 | After all servers restarted on new addresses, the masters never served. With two masters moved, the death of the third left no leader. | Failed at 6d5a118; passes from 3cdb439 |
| 2 | With two masters wiped and the third quarantined, clients are told to run `nyala cluster init`. The right command is `nyala master recover`. | Open; seen at e7ee907 |
| 3 | Four machines, split two against two, acknowledged no write for the 12 s of the split. Eight, split three against five, fell to 2% of their write calls. | The documented price of witnesses: a tablet's majority alone no longer commits |

## History test

One shared 32-core machine. Seconds are those requested for the load. Each run injected every kind of fault, and
passed all 14 checkers, which cover the promises in [guarantees.md](../../docs/guarantees.md).

| Commit | Seed | Seconds | Options | Faults | Writes with a result | Longest wait for health |
|---|---|---|---|---|---|---|
| 42f4b8c | 301 | 120 | Before hedging | 46 | 222,671 | 5.6 s |
| b497dd0 | 302 | 200 | 60 tablets | 60 | 195,003 | 24.3 s |
| 3cdb439 | 303 | 200 | 5 replicas, TLS | 56 | 290,544 | 6.0 s |
| b67c165 | 304 | 300 | 300 tablets, faults of 2 s | 105 | 271,831 | 5.6 s |
| 5042c54 | 305 | 360 | | 81 | 444,591 | 3.2 s |
| 5042c54 | 306 | 120 | 120 tablets, TLS, faults of 3 s | 54 | 223,238 | 10.2 s |
| 8cb55b5 | 307 | 180 | Faults of 3 s | 66 | 171,346 | 5.4 s |
| 776e850 | 308 | 180 | Faults of 3 s | 59 | 171,370 | 6.5 s |

A first run of seed 305 failed `check_errors` and `check_convergence`: a paused master got SIGHUP when the shell
that had started the run exited, as in the [first audit](audit.md). A paused `sleep` ended in the same way. The
table shows the repetition under `setsid`.

**Real machines.** At b497dd0, two clusters ran for 270 s on eight virtual machines: 3 masters and 5 tablet servers
with a machine each, and 3 masters and 4 tablet servers on four of them. The faults were eight power losses (five of
everything, one of those with a machine missing for 25 s), six partitions, a pause of 15 s, 15% packet loss, and one
machine's rollback. All checkers passed, on 160,914 and 158,878 writes, and no call of 3,371 to a minority succeeded.
That mode has no availability probe. The rollback's copy took 12 s, so it forgot only about the last second.

## Directed attacks

My own scripts, which are not in the repository, ran 17 times at commits from 42f4b8c to 8cb55b5, on 3 to 8 network
namespaces, with masters on their own machines or beside tablet servers. Each get, scan and sum of 755,697 increments
had to lie between those acknowledged before it and those begun. Versioned writes and deletes were compared with a
model, a mirror fed by `scan_changes` with scans, and each schema with the last acknowledged rename. On fd4dc8a with
`--trust-copied-data`, the first rollback lost writes, so the scripts can fail.

| Promise | Attack | Count |
|---|---|---|
| One machine's rollback loses nothing | With a dead peer, and usually another that is killed, paused or cut off | 58 |
| | By 3 to 100 ms; in 25 a server kept its identity | 34 |
| | During a repair or a drain | 16 |
| Four or more machines restart without one | All killed, up to three times in a row. The slowest probe then took 1.3 s. | 25 |
| Hedged and relayed writes apply once | Dropped requests or replies, resets, loss, short pauses, kills (16 before hedging existed) | 352 |
| Damage gives no wrong answer | Flipped bits in any file of one machine, or in every machine's log | 277 |
| Full disks stop no server | Filled by another program, with kills | 12 |
| A restore equals the backup's snapshot | Full and incremental, under faults, with 20 interruptions | 14 |
| `master recover` keeps all rows | From a current or an old catalog | 7 |
| Data of fd4dc8a opens whole | After a kill or a stop; five times with a machine missing | 7 |
| SQL gives DuckDB's result | Random statements on extreme values. The servers computed a part of 55% of a sample. | 4,413 |

All 18 variants of the earlier safety reproductions pass at 5042c54. Not checked here: clock jumps, expiry of retry
records, `nyala serve`, the C++ interface, and clusters of more than a dozen servers.

## Reviews of changed checks

| Change | Verdict |
|---|---|
| `ServerThatOnlyTheMastersCannotHearKeepsItsReplicas` ran only without relayed heartbeats | Was weaker. A test with the default options was added. |
| `RollbackTest` replaces five `DurabilityTest` cases and the tests of file times | Accepted: it restores block images, with no delay. Its lagging voter always restarts; my scripts also kept it running. |
| The fence test of three servers declares the third one lost | Accepted. Three machines now wait by design. |
| The simulator waits for a catch-up between rollbacks | Accepted. It needed a healthy cluster before too, and other faults may now overlap. |
| A rolled-back voter owes only witnessed fences (4bfa24b) | Accepted. Any other fence counts only with a large quorum, whose other members are checked in full. |
| That fence is compared only with votes of later terms (292a645) | Accepted. It was paired with the term of another fence; the rule is now that of every other voter. |
| `full_disk` keeps the reserve (8f5e093) | Accepted, as strict as at fd4dc8a. Snapshots or another writer can exhaust a real reserve; the manual says so. |
| `CheckEmpty` allows a quarantined directory without an identity | Accepted, as documented |
| The simulator accepts any refusal of a write under a reused name | A gap, which `check_reused_names` covers |
| Eight tests of the port prober, and those of the pacers, are gone | Accepted. So are the mechanisms; `GrayFailureTest` and `SchedulerTest` test their successors. |
| A silent leader's limit rose from 55 to 65 ms | Accepted. Witnesses add round trips, and the test is newer than fd4dc8a. |
| `quarantine_majority` waits for the named servers before it recovers | Accepted. The manual says to start them first. |
| `LoadThatFollowsTheLeaderMasterStopsMovingIt` ignores the first 2 s | Accepted: it allows no election afterwards. Nothing bounds the elections of those 2 s. I did not run it. |

# The history test

The simulator's checkers were written next to the product. This test is the independent check on real
processes: its workloads and checkers were written from the brief, the interface list and the user
manual. The product's source was opened only afterwards, to diagnose failures and describe the
rollback window. The author then also fixed findings 1, 2, 4 and 5. [audit.md](../bugs/audit.md) has the later
workloads, findings and runs.

## Design

| Question | Choice | Why (by reasoning, not measured) |
|---|---|---|
| Partitions | One network namespace per process, routed through nftables | A TCP proxy acknowledges bytes itself and cannot tell who dials. Clients are hosts too, so one can stay with a deposed leader. The cost: the test starts `nyalad` itself, because `nyala local` puts all servers on one address. |
| Length of a search | New keys every 4 s; most unknown outcomes are retried | Porcupine is exponential in open operations. No search on the real product has timed out. |
| Order, and snapshots | A second table with one writer per key | Porcupine knows no order among pipelined calls. With one writer, every state is known, so no search is needed. |
| DDL | One owner per table, and every alteration changes five or six things | A part of one matches no version. Races of several clients for one name are left to the simulator. |

## Findings

| # | What happened | Cause | Fix |
|---|---|---|---|
| 1 | First run: 26 threads ended with `AttributeError` | pyarrow imports pandas on first use, and a write on another thread saw the half-imported module. | The class is looked up with a default. `test_write_while_another_thread_imports_pandas` |
| 2 | Four writes stayed `OutcomeUnknown` through 240 s of retries | The reply was lost, and the dropped tablet was deleted. The C++ manual allowed that, but nothing told a caller to stop, so the obvious loop spun. | `can_retry` |
| 3 | A stale get, a lost acknowledged write, and replicas that differed for good | A rolled-back tablet server activated without the masters, and formed a majority with a lagging one. Both groups used the same term, so Raft saw matching logs. | Without the masters, every peer must confirm (05e5771). `test_rolled_back_and_lagging_servers_wait_for_a_witness` |
| 4 | A table vanished, a new one showed its rows, and the cluster check passed | The same sequence among the masters, which had only each other as witnesses. The forgotten IDs were assigned again. | Tablet servers witness masters (f92b41d). `test_tablet_servers_witness_a_rolled_back_master` |
| 5 | `InvalidArgument` for a column whose addition had returned 3 s earlier | With the masters down, the Python layer ignored the failed refresh and let its cached schema decide. | It raises `Unavailable` (6978cc6). `test_stale_client_does_not_deny_a_new_column_without_masters` |

Findings 3 and 4 came from scripts written after reading the rejoin check, not from the random runs,
which kept rollbacks apart from other faults. Both sequences are fault kinds now. For 4, the simpler
rule of waiting for every master was rejected: after a restart, one dead master would stop all DDL and
repair. The chosen rule costs such a start 1 s, and needs one running tablet server.

The test's expectations changed twice, both times to what the manual already said:

- A DDL call with fewer than three live tablet servers fails. The checker requires that it has no effect.
- A write to a range or table that was already dropped may stay unknown (finding 2). Any other write
  that does so is still a violation.

## Runs

All on one shared 32-core machine, with 4 client processes. Seconds are those requested for the load.

| Commit | Seed | Seconds | Tablets per table | Writes with a result | Result |
|---|---|---|---|---|---|
| 81bdcf0 | 11 | 300 | 12 | 209,503 | Finding 2 |
| 81bdcf0 | 12 | 300 | 12 | 261,824 | Passed |
| 81bdcf0 | 13 | 300 | 12 | 230,226 | Finding 2 |
| 57827ee | 11 | 400 | 12 | 319,592 | Passed |
| 57827ee | 13 | 400 | 12 | 301,873 | Passed |
| f8496bb | 21 | 400 | 12 | 307,471 | Passed |
| f8496bb | 22 | 400 | 200 | 295,190 | Finding 5 |
| d9d9b0f | 22 | 400 | 200 | 203,345 | Passed |
| d9d9b0f | 23 | 400 | 12 | 201,162 | Passed |
| a2636a4 | 22 | 270 | 200 | 232,204 | Passed |
| a2636a4 | 31 | 270 | 12 | 225,213 | Passed |
| 979cd4c | 41 | 300 | 200 | 245,600 | Passed |
| 979cd4c | 42 | 300 | 12 | 251,822 | Passed |
| 979cd4c | 43, with faults of 2 s | 300 | 12 | 256,168 | Passed |

That is 79 minutes. Some of the hashes are from before a rebase. The longest wait for a healthy
cluster was 32.4 s, in the second run of seed 22, at a load average of about 100. That history was not
kept, so the cause is unknown. In the other runs it was at most 6.0 s.

## Planted bugs

One run of about a minute per cell, with bugs from the simulator's list.

| Bug | First version | After a change |
|---|---|---|
| Scans skip the fence | Both snapshot checkers | |
| Writes ignore unapplied proposals | Linearizability | |
| A vote goes to a shorter log | Linearizability | |
| A dropped tablet accepts writes | DDL | |
| Gets skip the quorum round | Missed: client threads were blocked on other tablets until the leader had stepped down. | Linearizability and minority, with a read probe whose timeout is 10 ms |
| Duplicates are looked for only among applied writes | Missed: commits were too fast for a retry to meet one. | Linearizability, exactly once and snapshots, with `delay_commits` |
| Witnesses accept any history | Missed: the leader simply repaired the rolled-back follower. | Convergence, with a rollback during an outage |
| Checkpoints leave out retry records | Missed | Still missed with `drop_replies`. It needs a checkpoint between a lost reply and its retry, which the real limits make rare. `ExactlyOnceTest` covers that sequence. |

# The upgrade to 0.5.0, and its features through each client

A model that wrote none of these features upgraded loaded clusters of c7b0edb (0.4.0), and timed the new operations. It is a model's
check, not a person's. It found no lost row and no wrong answer. It found three refusals that are broader or less clear than the manual
said, and one slow path in Python. Its scripts are not in the repository. The machine had 32 cores and a load average of 90 to 140.

## The upgrade

The cluster had three masters and four tablet servers with 128 MiB each, on tmpfs. A client of each release wrote to a plain table and to
one with a version column: inserts, updates, increments, deletes and late upserts of 120,000 skewed keys. Each compared its gets, its
scans and an early snapshot with a model. A column was added and dropped after each restart.

| Step | Checked |
|---|---|
| Four of seven servers upgraded, one with an emptied disk; then all | `cluster check` of both releases, with checksums at the end. An early finalization and each level 4 feature are refused. |
| All rolled back by SIGKILL, one with an emptied disk | Likewise; the old client backs up and restores. |
| All upgraded again, and finalized | The features work. A table that 0.4.0 has written splits under load. |
| Six backups of one series, alternately by both releases | Seven restores, by both releases, equal the source's snapshot. |
| The old `nyalad` on a finalized directory | It exits, and changes no file's size or time. |
| A standby of the two tables that the old client writes | After the promotion it equals its source. |
| A purge of a value that 0.4.0 had written and deleted | Three files had it before, and none after. |

| Commit | Also covers | Rows written | Scans compared | Slowest write |
|---|---|---|---|---|
| a5544ae3 | | 3.6 million | 136 | 0.08 s |
| 4d6678ad | The standby | 4.8 million | 184 | 0.09 s |
| ba88b639 | The standby and the purge | 7.8 million | 298 | 0.06 s |

Two more runs ended early, at the first two refusals below; their loads had found no difference. Under load, a purge took 30 s, also of
a table with two rows, so one with a timeout of 20 s failed.

`test_upgrade_rollback_and_finalization_under_load` also passed with that release's `nyalad`.

## Refusals

| Find | Decision |
|---|---|
| One read-only or standby table makes every listing of a 0.4.0 client fail with `unknown schema format version 2`. So do its SQL on other tables, its restores and its `cluster check`. Its write through an earlier handle is refused, and not applied. | **Not fixed;** [Upgrades](../../docs/upgrades.md#upgrade) now says so. The master could name the table and the release, as for splits. That needs a flag in `ListTablesRequest` and `GetTableRequest`, which I judged too late to add. Omitting such tables from the list would be worse: a backup would silently lack them. |
| One split table makes the `cluster check` of 0.4.0 report "Unavailable: 0 tablets". It names the cause, but advises to start the masters. | Documented. The manual had said to upgrade the clients "at any time". The text is the old client's. |
| A new client's split, stream or purge gets "does not serve method 62; check whether it is a master or a tablet server" from an old server. One refused conditional write named level 1 for a cluster at level 3. | The first is documented. I did not find the cause of the second; the level was right 3 s later. |

**Wrong guess.** I first took a stream below level 4 as accepted, because its first batch arrives. That batch has only the description, and the
next read is refused.

## Client CPU time

Milliseconds per call, the median of three runs at a5544ae3 (Java: the jar of c8e06cdc), with three replicas. Single runs differ by up to a
factor of two or three. Java's figures omit the JIT compiler's threads, but include warm-up. The C interface was timed only through Java.
Large inputs are Arrow batches, and single rows are dicts or maps. Each run checked its counts of errors and of streamed versions.

| Input | Operation | C++ | Python | Java | All servers |
|---|---|---|---|---|---|
| 1 row | Update | 0.05 | 0.10 | 0.17 | 0.20 |
| | With a condition | 0.04 | 0.16 | 0.11 | 0.17 |
| | Atomic | 0.05 | 0.10 | 0.14 | 0.18 |
| | Open a stream, and read 1,501 versions | 0.8 | 1.5 | 13 | 2.2 |
| | Split | 0.3 | 0.4 | 0.7 | 5.5 |
| 1 million rows of 5 columns | Update | 291 | 351 | 279 | 2,180 |
| | One condition | 307 | 398 | 334 | 3,190 |
| | Three expected columns for each row | 428 | 583 | 482 | 4,020 |
| | Every condition fails | 1,170 | 3,410 | 1,890 | 2,250 |
| | Atomic, 300,000 rows | 119 | 82 | 107 | 145 |
| | Atomic, 20,000 conditional operations of one row | 40 | **637** | 136 | 248 |
| | Stream of 4.3 million versions | 102 | 109 | 137 | 1,190 |
| | Split | 0.4 | 0.6 | 1.0 | 42 |
| 10,000 rows of 300 columns | Update | 50 | 50 | 82 | 79 |
| | All values expected, for each row | 204 | 260 | 273 | 213 |
| | Atomic, 500 operations | 57 | 146 | 180 | 33 |
| | Stream of 45,500 versions | 35 | 99 | 248 | 282 |
| | Split | 0.6 | 1.1 | 1.5 | 143 |
| 1,000 strings of 64 KiB | Update | 90 | 75 | 82 | 394 |
| | Each string expected | 338 | 357 | 283 | 849 |
| | Atomic, 300 rows | 80 | 83 | 77 | 258 |
| | Stream of 4,600 versions | 101 | 109 | 172 | 490 |
| 200,000 rows in 1,000 tablets | Update | 69 | 64 | 86 | 205 |
| | One condition | 66 | 77 | 81 | 216 |
| | Stream of 802,000 versions, with each batch's cursor | 407 | 152 | 276 | 254 |
| | Split | 0.4 | 0.5 | 0.7 | 6.4 |

## The worst gap

Python took 16 times the CPU time of C++ for an atomic write of many small operations. The C++ figure excludes the construction of the
operations, while Python's includes the conversion of its dicts. The profile showed a new native reader for the rows and for the expected
values of each operation, and checks for data frames on plain lists. Each version of a table now keeps up to 64 readers, and a list skips
those checks. I did not time the two changes separately.

| Alternating runs, in ms | Before | After |
|---|---|---|
| 20,000 operations of 5 columns | 763; 705; 661 | 569; 449; 542 |
| 500 operations of 300 columns | 192; 150; 233 | 101; 91; 118 |

Single writes changed by less than the noise. Python still takes about 13 times as long, spread over many small functions. One operation
with all rows avoids that.

## Gaps that remain

- A rejected row costs 1.2 us in C++ and 3.4 us in Python, against 0.3 us for an applied one.
- Expected values for whole rows take four times an update's time in the client, for twice the bytes. They are encoded into a buffer, which is
  copied into the rows, and the caller's buffers are copied too, for a later schema.

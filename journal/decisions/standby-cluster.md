# A standby cluster

## Problem

The loss of a site was the one failure without an answer: refreshing a second site meant reloading a backup. The
[change stream](change-stream.md) gives every version and a resolved timestamp. A standby must also be one snapshot of its source after the source
is gone, whenever its replicator died, and no stalled process may write to it later. Only the chosen designs were built.

## Being one snapshot

A stream delivers tablets in no order, so a table that applies it as it comes is never a snapshot.

| Option | Steady cost | At the promotion | Verdict |
|---|---|---|---|
| Write rows at the source's timestamps, and cut off at the resolved one | None | None | Timestamps rise in log order, and memtables, segments and streams all rely on it. It would be a second storage engine. |
| A redo log in a table of the standby, applied up to the resolved timestamp | Every byte twice, and the log's deletion | Replays the log's tail | Needs no history. But a catch-up stages its whole backlog first, and the masters need a hidden table. |
| An undo log | A lookup and a second write per row | Replays it | The standby's history already is one. |
| Poll `scan_changes` from snapshot to snapshot | Passes over each memtable per poll | Rolls back | No buffer, but it notices no forced recovery. |
| **Rounds, and the standby's own history** | One fence of the standby per round | Rolls back one round | Chosen |

A round writes the changes up to a target and holds the later ones. When the target is resolved, the standby's snapshot S equals the source's
snapshot T. Any such pair stays valid, so it is reported to the masters without waiting for the commit. The promotion lists the keys that changed
after S, and writes what they had at S. A get has no timestamp, so the first version read those by scans with `IN` filters.
That reads every key of a hashed table, since each tablet gets all values. It was replaced by an option of the scan of changes: the server makes one short scan at S
for each changed key, so the cost follows the round and not the table.

Held rows need a bound, because a tablet without a majority stops the resolved timestamp but not the other tablets' rows. From a quarter of the bound on,
the stream gets a *horizon*, and reads no tablet that has passed the target. If the pages that cross it still fill the bound, the target rises to the last held
row. Discarding rows and reading them again was rejected: an hourly rolling drop would restart every catch-up of over an hour. A new session starts with the source's current time as its target, which covers whatever its
predecessors wrote.

## Fencing

| Option | Verdict |
|---|---|
| `TaskAttempt` records | A tablet refuses an old attempt only after it has seen a new one. A promotion would need a write to every tablet, and a new range knows nothing. |
| The source's timestamp in a hidden version column | A lookup per row, tombstones for good, and a conflict with the user's version column |
| **A read-only flag in the schema, and a new schema version for each session** | Chosen. An alteration already reaches every tablet, child and new range before it returns. |

A replicated write names the schema version of its session, so the client's re-encoding for a newer one cannot revive it. The same flag stops the
source in a planned promotion. Such writes are logged as sent: they need no lookup, and a rollback can lower a version column.

## State and sharing

The state is in the table's catalog entry. A table of its own would need hiding and grants, the verdict could not read it, and a checkpoint could not be
atomic with a drop. Checkpoints are a small command of their own. As alterations, five a second would have flushed the records that make DDL
exactly-once, and made every client reload the table's locations.

Replicators share *tables*. They find each other only through the sessions in the catalog. Dividing one table among consumers would need a barrier
per round and per alteration across processes, and each takeover would restart all of them. So one table is bound by one core; that is the next step if a table
outgrows it. Every failure ends the session, with its two clients, so resumption has one path.

## Ranges

A drop cannot be rolled back, so it waits for the first checkpoint at or after it, and both are one catalog command. If a new range replaces the dropped
one, the round ends exactly at the drop. A new session that finds such a drop first rolls back what its predecessors wrote, so that its round can end there too.

That is impossible if another drop follows: the source has lost that range's changes, so it has no snapshot between the two. The standby then drops early and marks its
checkpoint, and a promotion before the next one needs `--allow-missing-range`. Deleting the old rows one by one would keep the checkpoint, but costs a write per row, and
cannot give the range other bounds or buckets. A copy of the old range in a side table could, and was not built. The fault test replaces or drops a range every 5 s; without the
rollback, 7 of its 70 promotions met a marked checkpoint, and 3 with it.

## Recoveries of the standby cluster

A forced recovery may lose rows of a checkpoint. A catalog copy may precede a promotion or the drop of a range; a replicator would then overwrite a promoted table.

| Option | Verdict |
|---|---|
| The rollback compares each tablet's recovery timestamp | Only a promotion would notice, which is too late for a new standby. |
| Copy the table again, automatically | Lost deletes need an empty table first. That destroys the second copy just after a disaster, without an operator's decision. |
| Keep the checkpoint of a recovered catalog if schema and ranges are unchanged | The copy cannot show that no forced recovery followed it. |
| **The catalog marks the table as damaged, in the recovery's own command** | Chosen. The verdict shows it at once, and the masters refuse sessions and promotions. |

A table whose tablets have a writable schema was promoted after the copy, and loses its standby state instead.

## Resuming a catch-up

A catch-up is one round, so a replicator that failed more often than the round lasts never finished it. The progress now has a second timestamp, up to which all
changes are written. The stream's whole cursor would be more exact, but grows with the tablets, and covers held rows. A rollback or an early drop undoes written changes. So the
masters clear the timestamp when a promotion begins, and a session ignores it if a range was replaced after the checkpoint, which every later session sees too.

## The replicator's role

A replicated write first was a `Write` with a reserved job ID, which any `writer` could send. The tablet server cannot check the caller's role, since a relay hides it.
It now has a method of its own, for which both relays and tablet servers demand `admin`.

## First measurements

`bench/storage/standby.py --cores 8 --standby-core-range 20 27 --row-count 200000 --repeat-count 1 --skewed`, with the data in tmpfs and no delay on the link. Other
work kept the 32 cores at a load average of 70 to 100, also on these cores, so the ratios of latencies are rough.

| | Target | 150,000 rows/s, `--period 4`, 5 runs | 400,000 offered, `--period 1.5`, 3 runs |
|---|---|---|---|
| Written rows/s | 400,000 | 150,000 | 296,000 to 343,000 |
| Highest lag, s | 1 | 0.27 to 0.30 | 0.31 to 0.36 |
| Pause divided by its catch-up | 3 | 3.7 to 5.1 | 1.2 to 1.7 |
| Planned promotion, s | 5 | 0.31 to 0.42 | 0.17 to 0.37 |
| The source's write p99, with the replicator to without | 1.2 | 0.83, 1.03, 1.25, 1.34 and 1.75 | 0.93, 1.28 and 1.38 |

A catch-up thus applies 400,000 to 750,000 rows/s, including the time to its next checkpoint, and misses its target at the higher rate. It was not profiled; one table has one
replicator thread. With both clusters on the same 16 cores and a load average of 140, the p99 ratio at 150,000 rows/s was 1.65 to 2.2.

## Mistakes

- At first a full buffer only raised the target. If it fills faster than the resolved timestamp follows, no round ever ends. One of the first 12 seeds
  found that, and a table of 100,000 tablets would have. The horizon is the fix.
- The scan of deletes returned each key's highest tombstone, even a superseded one, since versions never fell. After a rollback they do, and a restored backup
  of the promoted table would have deleted a live row. It now returns only the tombstones that are current at its snapshot.
- The first copy scanned the tablets of a range that had been replaced since its snapshot, and such a token fails for good. Two of 45 seeds found it.
- The rows of a new range were assumed to follow the drop's timestamp. A provisional drop gets its timestamp after them, so they would have gone to the old range
  and been dropped with it. Such a row now takes the path of the early drop, and no replication starts within such a drop.
- A takeover first sent the whole state from its last listing, which could undo the previous session's column mapping. It now sets only the session.
- A rename to a name that was taken was skipped for good. After the source had exchanged two names, a planned promotion gave each name the other table's rows; an independent
  test found that. The standby now takes an interim name and retries.
- A planned promotion trusted its freeze for as long as it waited. After SIGTERM to `nyala`, its `nyalad` children continued, and promoted a table whose source the operator
  had unfrozen. They now end with their parent, and the last step checks the source's schema version. Ctrl-C also started the tables beyond the first 32.
- A promotion that was killed after its last step had lost its timestamp. The catalog now keeps it.

# Conditional writes and atomic groups

Two clients that each read a shipment and claimed it both succeeded on 1,000 of 1,000 rows, and 126 of 200 snapshots saw a
shipment without its legs. The leader already evaluates each write against the state that the log will have, logs the result with its
row errors, and answers retries from that. Both features are therefore steps of that evaluation. Followers, storage and the log
format are unchanged.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a condition travels | In the row, behind a flag in its operation byte. Release 0.4.0 sees an unknown operation and refuses the batch. | A field of the request: an older server ignores unknown fields, and would apply the row. |
| A cluster below level 4 | The client learns the level from the masters and refuses. A server that lags answers `OVERLOADED`. | A final refusal by the server. It would fail the unconditional rows that share the batch. It is also not final: a delayed earlier attempt could apply after the finalization. |
| A missing row | Null in every column, as in Cassandra, so one upsert can take a lock that is free or absent | `KEY_NOT_FOUND`, which makes a conditional upsert an update. Inserting whatever the condition says, as `ON CONFLICT ... WHERE` does, lets a claim revive a deleted row. |
| NaN | Equals NaN, so that a row always matches what was read from it | IEEE 754, under which such a row could never be written |
| A group in the client | One row, whose value is a batch | A flag that continues a group in the next row. Batch limits, deferred rows, withdrawn rows, the throttle and routing would each have had to keep it together. Now only the key hash for the order of writes changed, to that of the prefix. |
| The result of a rejected group | An error for every row | Only the cause. `RowErrors` promises that all unlisted rows are applied. |
| Where the prefix is stored | A column flag in the schema, which tablets, recoveries and offline exports already carry. Older clients ignore it. | A new format of the partition schema, after which an older client could not list the tables |
| Partitioning | Hash and range columns must be in the prefix, so no later range or bucket count can divide it | Checking each bound in each alteration and rolling range |
| Ignored rows | A row error code that is no failure, so runs and retry records hold it | A second list in the log entry |

A write reads stored values only up to its share of a budget, and defers the later rows. A group cannot be deferred in part. One that
is first in its write and lacks a value is read again with a limit of 32 MiB, and rejected if that is not enough.

## Cost

`bench/conditional_writes.py` on an otherwise idle machine with 32 cores, three runs. Each figure is the ratio to an update in the same run.

| Batch | Case | Server CPU | Client CPU | Time per row |
|---|---|---|---|---|
| 1,000 rows | One condition for all rows | 1.12, 0.93, 1.17 | 1.12, 1.04, 1.19 | 1.07, 1.02, 1.14 |
| 1,000 rows | One for each row | 1.20, 0.91, 1.26 | 1.30, 1.15, 1.40 | 1.25, 1.09, 1.36 |
| 10 rows | One for all | 1.11, 1.11, 1.10 | 1.24, 1.20, 1.19 | 1.19, 1.17, 1.14 |
| 10 rows | One for each | 1.10, 1.10, 1.09 | 1.17, 1.19, 1.18 | 1.14, 1.16, 1.14 |
| 10 rows | Atomic, without a condition | 1.11, 1.05, 1.07 | 1.18, 1.07, 1.06 | 1.13, 1.07, 1.06 |

The runs differ more than the cases do. In a profile of the second case, the functions for conditions take about 2% of the servers'
CPU time and a tenth of the client's.

## Mistakes

- A new cluster has no level for a moment, while its servers report level 1. The first tests were refused as if the upgrade were unfinished.
- The second read of a group reserved nothing, so 24 requests of 1 KB took a server with a limit of 256 MiB to 350 MiB. An independent
  test found that. The read now reserves its limit first, which gave 258 to 285 MiB, and with fewer copies of the rows 237 to 255 MiB.
- In Python, `expected=None` first meant no condition. So `upsert(rows, expected=table.get(key))` lost an update exactly if the row was
  missing. It now expects a missing row.
- The comparison with the previous commit ran all cases on the new one and two on the old one, so their tables had different histories.
  Server CPU per row was equal within the noise for updates and for batches of 10. Upserts in batches of 1,000 took 3.2 to 3.4 us against
  2.6 to 3.1 us, although their path gained only two tests of a flag. Until a run with `--case upsert --case update` on both, it is open why they
  seemed slower.

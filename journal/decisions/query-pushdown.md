# Evaluating queries on the servers

## Problem

DuckDB computed everything in one client. Over 30 million rows, `count(*)` moved 256 MB, a top 10 moved
1.5 GB, and `value > 30` moved 1.2 GB for 482 rows. A billion rows were out of reach.

## Where the split is decided

| Option | Finding |
|---|---|
| DuckDB's dataset interface | It offers projections and some filters. It withholds `>` on floats, because pyarrow prunes by statistics that omit NaN, and has no aggregates. |
| `json_serialize_plan` | Has every cast and type, but fails on a registered Arrow source ("process-local bind input"), and a plan cannot be printed as SQL again. |
| `json_serialize_sql` and its inverse (chosen) | 0.3 to 0.8 ms a call. The tree has no types, so DuckDB evaluates each constant and binds each computed value on request. |

The rewrite replaces a table with the servers' partial results under the same alias, and each aggregate
with its merge. The servers may group by more than the statement does. That one rule covers unknown
functions of a key, remaining `WHERE` terms, `count(DISTINCT)` and joins. Calendars stay in DuckDB in the
same way: the servers round a timestamp down by a width that cannot change the function's result.

The rewritten statement must bind to the same names and types, or the original runs. That would hide a
broken rewrite as slowness, so the differential test also counts how many statements were pushed down.

## How rows reach the evaluator

Pages of the existing scan would end every few hundred KiB, and each end decodes the key pages of all
blocks that straddle it. So the evaluator is a sink of the storage scan, and takes each block in the
processor's cache. The price: rows cannot be taken back. When a scan restarts a page, or fails, the sink
drops its partial result, and its earlier tablets are reported as unread.

Arithmetic has no run-time errors: each result type is wide enough, or the expression is refused. So
`CASE` and `AND` need no order of evaluation.

## What each change gained

Server CPU per query over 30 million flushed rows, on a busy 32-core machine; runs vary by about 25%.

| Change | Query | Before | After |
|---|---|---|---|
| One masked, vectorized pass per group, for up to 12 groups. Updates of one group waited for each other. | 6 statuses | 307 to 332 ms | 218 to 292 ms |
| Bucket keys index the dense cache after a shift. Their values are far apart, so they had been hashed. | 5-minute buckets | 389 to 421 ms | 226 to 280 ms |

Wrong guess: that the servers would be the bottleneck. `count(*)` took 5 ms through the scan API and 26 ms
through SQL. Planning took 14 ms, in about 15 small calls. DuckDB took 29 ms to pass on 482 rows that came
in 48 batches, with 32 threads, and 10 ms with one. Small batches are now joined, and a statement that leaves
DuckDB nothing to do bypasses it.

A second, single-threaded DuckDB for small results was tried by changing the thread count. It saved 0 to 14 ms
of 22 to 83, and cost 16 ms on the query with the largest result, so it was not built.

## Against DuckDB on Parquet

`bench/compare_queries.py --repeats 5` at commit d55aa78, three runs on a quiet 32-core machine. Times are in
ms, as the range of the runs' medians. "First" is the query's first execution, seconds after the load.

| Query | First | Median | DuckDB | Ratio | Sent |
|---|---|---|---|---|---|
| `count(*)` | 55 to 65 | 22 to 25 | 7 to 12 | 2.1 to 3.0 | 0.1 kB |
| 6 statuses | 111 to 123 | 58 to 65 | 49 to 57 | 1.15 to 1.19 | 0.8 kB |
| 5-minute buckets | 114 to 155 | 53 to 66 | 85 to 96 | 0.62 to 0.69 | 5 kB |
| 100,000 sensors | 71 to 91 | 60 to 73 | 148 to 188 | 0.39 to 0.43 | 3.2 MB |
| Top 10 | 54 to 99 | 36 to 38 | 52 to 57 | 0.65 to 0.70 | 1.7 kB |
| `LIKE` | 103 to 114 | 40 to 48 | 160 to 162 | 0.25 to 0.30 | 96 kB |
| `OR` | 36 to 39 | 38 to 47 | 146 to 157 | 0.25 to 0.30 | 36 kB |
| Float `>` | 23 to 25 | 20 to 23 | 100 to 107 | 0.19 to 0.22 | 26 kB |
| Latest row per sensor | 111 to 134 | 98 to 106 | 892 to 944 | 0.11 | 5.0 MB |
| Join | 48 to 58 | 47 to 54 | 66 to 67 | 0.70 to 0.81 | 85 kB |

Five miss the target of 0.5. About 17 ms of every statement is fixed work in the client, and DuckDB answers
`count(*)` from the file's metadata. Not tried: a plan cache, and starting the scan while DuckDB binds.

A planted bug, in which a third of the partial results continued one row early, failed 11 of 40 simulated seeds.

## Many scans, and long lists

Three servers with `--memory-limit 256MiB`, and 300,000 rows of 400 bytes:

| 200 concurrent full scans | Time | Peak server memory | Retries |
|---|---|---|---|
| Each scan with its own window of 64 MiB | 31.9 s | 514 to 568 MiB | 302,964 |
| Tasks wait for unsent responses, and a client's scans share a window per server | 9.5 s | 168 to 170 MiB | 0 |

The two were measured together. 100 separate clients, which only the servers' part limits, also stayed at
170 MiB. A plain budget would let one paused client stop all scans, so responses stop counting after 100 ms
in which none was sent.

200 concurrent group-bys of 300,000 groups each still reached 298 to 335 MiB. Wrong guess: too many running
tasks; doubling their reservation gave 225 to 376 MiB. The client was too busy merging to read, so its responses
kept counting as stalled. The wait now doubles, up to 1.6 s, with the bytes that stalled responses hold: 203 to
211 MiB. The client itself held 4 to 6 GB, since each scan has its own merge budget.

An `IN` list was sorted again for each tablet's page, and sent with each request. It is now compiled once per
server and found by its checksum: 100,000 values take 0.13 s on 1 tablet and on 1,000.

## A billion rows

`bench/scale_queries.py`: 480 tablets, four-core virtual machines over tunnels with a 2 ms round trip,
`--memory-limit 12GiB`. Each row is 12 s of back-to-back statements, in the order run, starting seconds after
the load ended. Every result was right.

| Ingest, rows/s | 10 machines: first / p50 | 30 machines: first / p50 | Speed-up of p50 |
|---|---|---|---|
| 400,000 | 5.52 / 1.67 s | 1.29 / 0.45 s | 3.7 |
| 400,000 | 1.90 / 0.93 s | 0.68 / 0.29 s | 3.2 |
| 10 | 0.74 / 0.56 s | 0.41 / 0.20 s | 2.9 |
| 400,000 | 0.84 / 0.53 s | 0.59 / 0.29 s, with a server paused | 1.8 |

The first statement of a run includes about 0.2 s in which the client opens DuckDB. The early rows flatter the
speed-up, because the 10 machines were still compacting the load. With one of the 30 servers paused in each of
three runs, the slowest statements took 0.67, 0.76 and 0.67 s.

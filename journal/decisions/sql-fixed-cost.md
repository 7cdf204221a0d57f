# The fixed cost of a SQL statement

## Problem

Five of ten queries missed half of DuckDB's time. The client spent 17 to 20 ms on each statement, however little
the servers had to do. Every statement also confirmed its snapshot with all tablets of its tables, so a query of the
latest range waited for the cold nine tenths, and failed if one of them was unavailable.

## Where the time went

Medians of 30 calls in ms, on a busy 32-core machine, for a group-by of three rows:

| | DuckDB with 32 threads | With 1 |
|---|---|---|
| Register a dataset | 0.48 | 0.24 |
| Parse to JSON | 0.57 | 0.22 |
| Execute on a dataset | 7.4 | 1.2 |
| Execute on a materialized Arrow table | 3.1 | 0.7 |

## Options

| Option | Finding |
|---|---|
| Change `threads` for each statement | The setting is global, and lowering it joins workers that may be waiting for Python's lock. Not built. |
| Read the partial results first, and register them as a table | Gains 4.3 of the 6.2 ms. DuckDB names the columns that it needs only when it scans. Not built. |
| Choose one thread by the statement's shape | A group-by can have 6 groups or 30 million. query-pushdown.md measured that loss. |
| Start with one thread, and start again with all above 300,000 rows, 32 MiB or 0.1 s of CPU (chosen) | The second execution continues the first one's scans, so the servers do nothing twice. It costs one more planning, and 0.1 s once to open the second database. |
| A plan cache | Would save about half of the rest, but only for a repeated text without `now()`. Queries over recent data are not such texts. Not built. |

The first scan now fixes the snapshot, from the tablets that the statement's conditions can match.

## Other changes

- The comparison was not on the same cores. `nyala local` gave three idle masters half of them, so the
  tablet servers scanned on 15 threads against DuckDB's 32. They now have 24.
- A group-by of one string column works on dictionary codes. Samples in decoding the strings and assigning the
  groups fell from 3,340 to 1,630, of about 7,000 for the query.

## Result

`bench/compare_queries.py --repeats 5` on a quiet 32-core machine, three alternating runs, as ranges of the medians in ms.
All changes were measured together.

| Query | `a2b2edb` | `d5e30f2` | DuckDB |
|---|---|---|---|
| `count(*)` | 24 to 28 | 20 to 21 | 8 to 13 |
| 6 statuses | 65 to 70 | 47 to 54 | 50 to 63 |
| Time buckets | 58 to 66 | 46 to 53 | 94 to 102 |
| Top 10 | 39 to 42 | 31 to 34 | 56 to 69 |
| Float `>` | 19 to 22 | 18 | 97 to 118 |
| Join | 44 to 54 | 41 to 46 | 70 to 88 |

Wrong guess: that this would leave 5 ms. What remains has no large part: 30% Python, 22% DuckDB's parser and binder, 20%
kernel. The servers also need three times the CPU directly after a load as after compaction.

# DDL that cannot take the cluster down

**Problem.** A table of a million tablets, or a schema with large names or defaults, stalled other tables
and passed `--memory-limit`. The creation window was 32,768 tablets whatever the number of servers, seals
had no window, and every checkpoint, copy and alteration entry held the whole schema.

**Changes.** The master estimates each table's memory and refuses what exceeds half of the servers' limits.
An empty replica measured 1.6 KiB; the estimate is 4 KiB. The check is on the cluster's total, so one much
smaller server is not protected. An operation has at most 1,024 replicas or 4 MiB per server in progress.

| Where to store a schema once (by reasoning) | Verdict |
|---|---|
| In the shared state, beside the watermarks | That is logged with every round of checkpoints, and sent with every copy, for all tables. |
| In an extent | Creation would need a file and its sync, and a copy would duplicate it per tablet. |
| **In a server record, named by its checksum** | Chosen. It is logged again only when log files are released. |

An alteration logs only the changed columns, and one tablet's result is reused by the table's others.

Single runs, with 3 tablet servers of 512 MiB on one 32-core machine at a load average of 40 to 50:

| Table | With limits and windows alone | With the schema stored once |
|---|---|---|
| 1,000,000 tablets | Refused in 0.02 s | Not repeated |
| 60,000 tablets | Created in 4.1 s and dropped in 1.0 s; peak 104 MiB; slowest write to another table 152 ms | Not repeated |
| 2,000 tablets, 1,000 columns with names of 256 bytes | Refused: it needed 1.5 GiB | Created in 0.23 and 0.32 s; peak 16 MiB; slowest other write 28 and 72 ms |
| 999 defaults of 64 KiB | Refused in 1.1 s; the request took the master to 263 MiB | Not repeated |

**Dropping an unfinished table** answers the creation with success. An error would leave a successful drop
of a table that never existed, which no order of the two calls explains.

## Long keys, long IN lists and many scans

Three tablet servers with `--memory-limit 256MiB`, on one 32-core machine at a load average of about 50. Single
runs from Python, with row counts or sums checked. No server passed its limit, so nothing was changed.

| Request | Time, s | Server CPU, s | Peak memory of a server, MiB | Slowest write to another table, ms |
|---|---|---|---|---|
| Insert 256 MB of 160-byte keys into 2,000 tablets | 6.3 | 17.5 | 142 | 98 |
| The same with 32,000-byte keys | 1.0 | 4.7 | 149 | 11 |
| Ordered scan of each of the two | 1.5; 1.0 | 2.7; 2.1 | 209; 194 | 6; 13 |
| IN with 100,000 values, over 1; 1,000; 10,000 tablets | 0.16; 0.39; 0.33 | 0.04; 0.23; 0.41 | 153 | 107 |
| IN with 1,000,000 values, likewise | 1.4; 2.5; 1.6 | 0.25; 0.72; 0.86 | 169 | 189 |
| 1; 50; 400 simultaneous scans of 43 MB | 0.15; 2.3; 25 | 0.12; 2.7; 21 | 137 | 194 |
| 200 simultaneous scans, each with its own 200,000 values | 11 | 23 | 164 | 780 |

The client buffered about 45 MB for each of the 400 scans. With 32,000-byte keys and one or two rows per segment,
log and data took four times the written bytes.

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

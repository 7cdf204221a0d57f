# Disk space

## Problem

At fd4dc8a nothing knew about space. One full disk stopped a table's writes while the cluster reported
health. With all disks full, a failed log write ended each server, and none could restart. A repair
filled every remaining disk.

## The reserve

These options were weighed on paper. Only the last was built.

| Option | Verdict |
|---|---|
| A threshold of free space alone | Another program takes the free space at once. |
| Preallocated log files | No race with the other program, but nothing for a compaction, a new directory entry or the file that each start creates. |
| A ballast file that is deleted when the disk fills | A program that is still writing takes all of it within moments. |
| A ballast file that is truncated by the size of each failed write, which is then repeated | The other program can take only that much per attempt. It is a `FileSystem` decorator, so the log and the extent store are unchanged. |

Data files may use half of the reserve, large commands three quarters, small commands (a seal) seven
eighths, and votes all of it. The size follows the stored bytes, because a fixed size that suits 400 GB
would not let 200 servers share a disk. For the same reason the thresholds are shares of the server's
own data plus the free space: 10% of the device would refuse new tables on a laptop with 50 GB free.

A sixteenth was too little for small servers. On one ext4 disk that was filled again before each of four
restarts, servers with 330 replicas and 80 MB lost up to 1.7 MiB of reserve per restart, and one had
none left. They now keep a quarter, up to 32 MiB, and the same run ended with 11 to 23 MiB.

## A full follower

The existing brake, withholding the peer's credit, blocks every entry to that peer. A new leader then
cannot commit its first entry, and a drop cannot commit its seal. So frames carry a flag instead, and
the leader decides: it withholds commands from a full follower that the quorum does not need, and
refuses writes if the quorum needs one. A flag in each acknowledgement would have needed no transport
change, but costs one batch of the reserve per tablet before the leader knows.

The refusal is retryable, not final. A full level often ends within a second, after a flush or a
transfer, and a final error would fail those writes.

## What else had to follow the space

- The log's limits (768 MiB unflushed, 2 GiB for a lagging follower) exceeded the test disks. The log
  now takes a quarter of what data leaves, and its files shrink with it.
- Dropped extents share files with live ones, and a file was rewritten only once a third of all bytes
  was garbage, tablet by tablet, which frees nothing until the last tablet has moved. While space is
  low, only the sparsest files that fit are rewritten.
- Wrong guess: that any compaction may use the reserve. In the first run with all disks full, two of
  four 500 MiB disks ended at 500 MiB used. A merge does not free its inputs while other tablets keep
  their files, so merges that only speed up reads now get no space on a full disk.

## Balancing by bytes

Moves for bytes and moves for counts would undo each other if both aimed at equality. So there is one
ceiling, 5 points above the mean utilization and at least 50%. A server 5 points above it gives bytes
away, and no move for counts fills a server beyond it. Below 50%, counts decide alone, since they also
balance the load.

## Results

Four tablet servers on tmpfs disks, on one busy 32-core machine, one run each:

| Scenario | Result |
|---|---|
| Another program refills one disk ten times a second, for 40 s, under 8 MB/s of writes | No write failed, and the slowest took 0.03 s. The server ended with no replica and 2.4 MiB of reserve. |
| Ingest until four 500 MiB disks are full, kill all, restart, read, drop a range | 584 MB of rows were accepted, 84% of the disks with three copies. All servers restarted, and the read and the drop took under 10 ms. |
| One of four servers is lost, with disks 80 to 88% full, under 4 MB/s of writes | No write failed. 14 of 30 tablets were repaired, and 16 waited with a reason until a table was dropped. |

## The error before the timeout

The refusal reached the caller only at its timeout, a minute by default.

| Option | Verdict |
|---|---|
| A final error for the tablet's rows | Rejected. Other tablets may have applied theirs, so it would arrive as row errors, which loaders skip as bad data. |
| The server decides that the disk stays full | Rejected. A write just after a drop would fail, although its space is about to be freed. |
| The client ends the timeout after 5 s of such refusals | Chosen. The outcomes are those of a timeout, and a partly applied write can be continued once. |

That exposed a delay which the long timeout had hidden: on 80 MiB disks, a write failed while much of the space
was garbage. Maintenance ran every second on a low disk, but first only when its 10 s interval had ended. With
that fixed, nine of nine runs passed.

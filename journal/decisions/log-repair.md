# Repairing a damaged log

## Problem

Any damage to the log cost the whole server. One flipped bit in the header of an empty spare file, on
two servers, cost the catalog or half of the rows, and one failed read at a start discarded a server.

The goal was "a bad record costs the affected replicas". The log cannot say which those are: the tablet
ID is inside the damaged record, and the record may be any tablet's last vote or acknowledged entry.

## Options

| Option | Covers | Cost | Result |
|---|---|---|---|
| Store each record's identifier elsewhere, and let the affected replica relearn its state (Protocol-Aware Recovery) | Any damage before the last identifier block | A new record type, and a new replica state in Raft | Built later; see the last section. The first objection: a replica cannot be replaced on its own server, so with three servers it would have to regain its vote in place. The existing copy to a missing replica is unsafe for that with five voters: it forgets a vote in a higher term. |
| Take a file's salt from any batch header | File headers and spare files | Nothing | Built |
| Try each bit of a bad record against its checksum | One bit per record, also in logs of earlier releases | Quadratic in the record: 32 GiB of hashing at 64 KiB | Built, with a budget of 64 GiB per start |
| XOR parity of each file, 4,608 bytes wide, after the sync marker | One range of up to 4 KiB per file, in records of any size | See below | Built |

With the last three, the usual damage (a bit, a sector, a block) costs no replica at all, which also
saves the writes that only two damaged servers have.

Parity needs the location of the error, which the checksums do not give. But the syndrome is the error
pattern modulo the width. Since the width is 512 bytes more than the longest burst, the burst starts
after a run of zeros, and only its period is unknown. Each period is tried against the batch checksums.

The parity is written with the marker, unsynced, and the next batch overwrites it. That needs no timer,
no second file and no new format version: old markers have a zero where its size now is. A file whose
last write was torn has no parity, which is why the bit search stays.

## Cost of the parity

`io_benchmark --benchmark_filter=SyncBatches`, medians of 5 interleaved runs, on a 32-core machine under a
load average of 45. CPU time per sync in microseconds, without and with parity:

| Batch | tmpfs | Disk |
|---|---|---|
| 500 bytes | 85, 63 | 115, 125 |
| 16 KB | 118, 130 | 146, 173 |
| 1 MB | 764, 872 | 959, 858 |

Two of the six pairs have the wrong sign, so the noise is as large as the effect, which is at most about
15% of the log thread's CPU time. Wall times on that disk were 0.99 and 1.27 ms, 1.04 and 0.64 ms, and
4.39 and 4.12 ms. A small sync writes one more page, next to the others.

## Read errors

`EIO` may come from a path reset as well as from a bad sector. Every read is now tried four times. If a
log file stays unreadable, the first design treated its blocks as zeros. That is wrong: an unreadable last
file then looks like a spare, and the start overwrites it. So the server exits, and names the manual step.

## What a test showed

The salvage test overwrote the last batch together with its marker, and expected data loss. That looks
exactly like a torn write, as it always did; only the witnesses detect it.

On real processes, 18 rounds each killed all servers after 150,000 new rows, and then flipped a bit or
zeroed a block in a random file of two servers. No row was lost. Of the 15 damaged log files, one
quarantined its server: a zeroed block in the middle of a 2 MB file. The likely cause, which was not
confirmed, is a kill between that file's last sync and its marker, which leaves no parity.

## Wider damage: summaries

What parity could not restore still quarantined the server, and an unreadable sector stopped it.

| Where the identifiers go | Cost | Result |
|---|---|---|
| With each batch, in a second place, as in the paper | A second page for each sync | Rejected: small syncs are the latency-critical ones |
| At the start of each log file | Nothing | Rejected: it never covers the newest file, which is all that a small server has |
| A summary of all replicas after each start, each second and each 256 times its size | At most 0.4% of a busy log, or 4 KiB/s. In the simulator, whose logs are tiny, 8% of the bytes. | Built |

The summary needs no identifiers of single entries. Two logs with an equal entry are equal up to it, so a
replica's last index and term prove everything before them. A replica that fails this test keeps its prefix and
its *old log end*: it votes as if it still had the lost entries, and does not campaign. That is all that Raft
needs, and it also holds for a replica without a checkpoint, which answers the objection above. The leader's
normal catch-up then repairs it.

Overwriting the gap with a filler record looked simplest. But every later replay would have to reach the same
decision from a log whose older files are gone. So the start writes a new log instead. Ordinary replay knows
nothing of gaps, bad sectors are never written, and the old files stay until the replicas have caught up. The
rebuild counts as a boot: its records would otherwise raise the last boot's offset, and hide a rollback.

**What failed.** The first version trusted an entry after a gap only if it had its predecessor's term. A crash
brings elections, so on real processes one lost entry damaged three replicas, and a tablet that was flagged on two
servers never elected a leader. A hard state record now names the last entry too.

In 300 seeds with mostly these faults, 742 starts rebuilt their log, and 2,387 replicas caught up; 513 directories
were quarantined, because the damage included the log's end or a master's catalog.

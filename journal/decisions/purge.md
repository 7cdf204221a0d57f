# Purging deleted values

## Problem

Twenty minutes after a delete with 1 s of history, the row was still plain text in three logs and a data file. Nothing bounded that
time: an idle log is never released, and a small tablet is never merged.

## Where bytes of a row or key can remain

| Location | What removes them |
|---|---|
| Memtables | The purge's flush, with the floor raised first |
| Live segments: superseded rows, tombstones, dropped columns | One merge that starts at the oldest segment |
| History segments | Expiry, or a merge of each that is older than the purge |
| Row groups, index keys, value ranges, key filters, fingerprints | They are parts of a segment, and computed from its output rows |
| Delete vectors | They hold only positions and timestamps. Those of the merged segments go with them. |
| Tombstones of a table with a version column | The same merge, only with `forget_deleted_keys` |
| Dropped ranges | The sealed replica discards its store. A table's last range can stay sealed indefinitely. |
| Split parents | The purge waits for the release of their rows |
| Clipped segments, which have the sibling's rows | The children's merges; the file goes with the last reference |
| Extent files shared with other tablets, also where the table has no replica | Evacuation of every file with a byte outside the checkpoints |
| Abandoned parts of a flush or compaction, also in a writer's buffer | Files count from the creation of their writer |
| Extents that a scan, the scrub, a copy's source or the previous checkpoint holds | They are outside the checkpoints, so the purge waits for the file's removal |
| Files awaiting removal, and removals that a power loss would undo | The same wait, and a sync of the directory |
| Log entries, checkpoints (clip keys), parity | All log files are released |
| Recycled and spare log files, and the tail of the current one | Files that exist at the start are removed instead of recycled |
| Retry records | One message had a stored value: "adding 5 to X overflows". It no longer names X. |
| A lagging replica | It must apply an entry at or above the purge's timestamp first |
| Learners, interrupted and resumable copies | The rounds below; leftovers are files outside the checkpoints |
| A replica that is rebuilt later | Its source is purged |
| Quarantined and retained directories, damaged logs | Nothing: they may be the last copy of a write. The purge names them and fails. |
| A silent server | Likewise |
| Split keys in the catalog, tablet bounds, clips | **Nothing.** They route requests, and tablets do not merge. The manual says so. |
| Disks of servers that have left, backups, free blocks | Nothing; in the manual |

## Design

The client polls the leader master, which polls every tablet server through three stages. Only one thing is stored: a store snapshot
says through which timestamp its segments are purged. Copies and split children inherit that.

1. CLOCK: the timestamp T is the highest clock of all servers, so it follows every acknowledged write.
2. REPLICAS: leaders log a flush command at or above T. Each replica that has applied it rewrites its segments.
3. FILES: each server replaces its log, and evacuates the extent files with unreferenced bytes.

A copy can take old rows from a server that has not finished to one that has. So REPLICAS runs in rounds. A server finishes a round
once its replicas are durably purged and the downloads that preceded the round have ended. It draws a new *generation* whenever an
unpurged replica appears. FILES starts after a round with the generations of the previous one. Consider the first unpurged
replica that appears after that. Its download began after the previous round had ended, so its source had gained an unpurged replica
earlier, and would have changed its generation. That is a contradiction.

## Options

None of these was measured; they were rejected for the reasons given.

| Option | Why not |
|---|---|
| A purge command in each tablet's log, and an operation in the catalog | Two more formats, and they cover neither the servers without a replica nor the shared log. The existing flush command is enough as a barrier. |
| No stored mark | Every copy, split and restart would repeat a rewrite. A table that splits continuously might never finish. |
| Zeroing or punching the unreferenced ranges of extent files | Far fewer writes, but extents are not aligned, so a torn sector could destroy a live neighbour. Retained directories share the files through hard links. |
| Recording which table owned each unreferenced range | It would spare other tables' files, but needs durable metadata for every file, and earlier files lack it. It is the next step if the evacuation is too slow. |
| `ReleaseDamagedLog()` for the log | It drops every applied entry at once, so each follower that lags by one entry would need a copy. `ForceRelease()` gives them 10 s. |
| Rolling through the spare log files | Up to 48 file switches, each a sync in the path of other tables' writes. They are removed from the newest down instead. |
| The master holds the call | An attempt's timeout is seconds, and the client's error could not say what remains. |

## Streams that are current

The first version raised the floor as soon as it had T. A model that wrote none of the code saw 2 of 5 purges expire a stream that was 3 ms
behind. A standby's checkpoint is 0.2 to 0.4 s old, so nearly every purge of its source would have required a new first copy. Servers keep no state
for streams, so the purge cannot wait for them. It now waits 10 s between CLOCK and REPLICAS, which also covers a replicator's takeover of 5 s.

## A split parent without a majority

In one seed, the last purge timed out after 3 minutes on one extent file. Its server had split parents whose other two servers were
gone. A parent is never repaired, so it cannot commit the release of its rows, and its compactions are stopped, so it moves no extent.
With a longer timeout, the purge ended when the parents' 10 minutes of retention had passed, and the search found no marker outside the
named directories. A replica that has applied the split now discards its rows on the master's `release_rows`, without a commit: the master's
decision is what makes that safe. The log entry stays, for the replicas that miss the request, since the master stops after one success.
A replica that has neither applied the split nor a majority still delays a purge of its table until the retention ends.

## Tests

`PurgeTest` and the simulator's purge workload search every byte of every simulated disk for incompressible markers, and
`tests/cluster/test_purge.py` does so with real processes. Each also requires that the search finds the current values.

# Quarantine, and recovery from it

## Problem

A damaged or contradicted server moved its data aside, where nothing could read it, and deleted it as soon
as any master said that the cluster was healthy. So `cluster recover` rebuilt tablets from a lagging
survivor, which made the cluster healthy, which deleted the only copies of 1,000 acknowledged rows.
`cluster init` did the same to a whole cluster, because an empty cluster is healthy.

## Every deletion

| Place | Finding |
|---|---|
| Removal of the moved directory | Needed no proof. It now needs one for each replica, from the same cluster. |
| Unreferenced extent files at a start | Removed before the boot was confirmed, although a log that lost its end does not refer to the newest ones; without any log, all were removed. Now after the confirmation, and extents without a log are quarantined. |
| A missing extent file | Cost the server. Now its replicas are corrupt, as after a scrub. |
| A bad record during catch-up | Cost the server, although its state was intact in memory. Now checkpoints replace the log. |
| Forced recovery | Skipped a corrupt survivor, which the new group then deleted, even if it had the longest log. Now it refuses until that replica is quarantined. |
| Two IDs at one address | The last heartbeat won, the loser was retired, and it rejoined and won again. Now the master asks the address. |
| Garbage collection, copies, log release, `nyala local` | Already safe. |

A second model went through the same places later, with more faults in the simulator:

| Place | Finding |
|---|---|
| The proof for a quarantined directory | It covered only the replicas that could be read. A destroyed checkpoint, or a read error while the directory was listed, let it go after a forced recovery. A proof for the remains was not enough, since damage can erase every trace of a replica. Now the catalog tells which servers an operator named, and a read error keeps the directory too. |
| Two IDs at one address | A master that had just started believed the first heartbeat. Now the catalog's record counts as a claim. |
| `cluster recover` | It skipped a tablet whose uncommitted joint configuration had lost its majority, which then had no leader for good. The survivors now report that configuration. |
| Catalog rebuild, garbage collection, renewed master identities, log recycling, export, backup, `bench`, `demo` | Nothing |

## Keep the identity, or take a new one?

A quarantined server could keep its ID and its replicas, without votes. But the masters would have to
replace replicas on a live server, in a cluster of three by replicas on that same server, and every path
that reads a replica would need one more state. With a new ID, repair is that of an empty disk, and
quarantined data is reachable only through code that cannot vote. The price: a directory is removed as a
whole, so the disk holds both generations until the repair ends.

## Was there a forced recovery?

The first plan was a set of retained servers in the catalog. It seemed unnecessary, and was added after all (see above): a forced recovery
advances the log index by 2^32, so the distance between a replica's last index and the configuration
that excludes it shows one. That also works for the catalog itself, and for recoveries by earlier releases.

## Rebuilding the masters

Reusing the tablets' forced recovery on the catalog was the obvious way, and is wrong for an old copy:

- It assigns tablet IDs that exist, and then takes every unknown lower ID for a dropped tablet.
- A creation that the copy shows as unfinished is resumed, and replaces tablets that hold rows by now.
- Tablets with a newer schema refuse every client for ever, and dropped tables cannot be dropped again.

So the copy is first reconciled with the tablet servers' replicas, by a function without I/O, which also
gives the dry run. Tablets know their table's ID, schema, partitioning and retention, so only names are
lost. Their unapplied entries count too: after a power loss, an alteration may be the last entry, and
without masters the tablet may be unable to elect a leader. IDs jump by 2^24, and the skipped ones are
recorded as unknown. Unfinished operations are reported and not resumed.

Even an intact survivor quarantines its copy first and takes a new ID. That leaves one code path, keeps
the copy, and avoids the question whether the survivor was rolled back.

## Limits

A salvaged replica ends at its first missing index. If the lost record replaced an uncommitted entry at
the same index, a forced recovery may apply the replaced entry instead. Replicas
are not merged across servers, so two logs that each lost an entry of one tablet give the longer prefix.

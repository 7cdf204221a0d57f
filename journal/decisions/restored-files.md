# A restore that no reachable witness has seen

Superseded by [witnesses.md](witnesses.md), which removed the file times.

**Problem.** C is down. B's directory is copied, A and B acknowledge a write, and both are killed with the
masters. B gets the copy back and A stays down. B and C elected a leader and served the old row: in 3 of 3
runs on real processes, one each with `cp --archive`, with `cp --recursive` over the existing files, and
with only the changed files overwritten in place.

By the contents of their disks, B, C and the masters cannot tell this from a crash just before the write,
after which they must recover without A. So either a third server hears of the write before its
acknowledgement, or B learns something that is not in its files' contents.

| Option | Covers | Cost | Built |
|---|---|---|---|
| A third witness syncs B's position before the acknowledgement, while C is down | Every kind of copy, but only once C is suspect | A second sync in series in every write during an outage. With three servers the masters join the write path, and a timeout for them reopens the window. | No |
| Send the position to a third witness within 20 ms of the sync, while a peer is down | Every kind of copy, with the window down from 500 to 20 ms (1 s to 40 ms if the witnesses die too) | Nothing without a fault. Otherwise at most 50 frames a second to each of two peers, or heartbeats to the masters where there are fewer. | Yes |
| Detect copied files, and wait for every peer | Copies of files, with no window | One `fsync` in the background for each 16 MiB log file. A moved directory needs all peers once. | Yes |
| After a restart, wait for A if C was down before | Every kind of copy | A plain power loss with A dead for good never recovers | No |

## Detecting a copy

These were compared by reasoning about what each tool does, and the last row by the tests.

| Evidence | Misses, or fails on |
|---|---|
| Inode numbers | An overwrite in place. A file system may also give a removed file's number to its replacement. |
| Birth times | An overwrite in place, and file systems that have none |
| The change time of a file that the server never writes | `rsync --archive`, which skips that file as unchanged |
| A log file's change time against a wall time in its last batch | Needs a tolerance for a preempted writer, and a restore can be quicker than any tolerance |
| A log file whose change time differs from its modification time | A tool that does not restore modification times |
| The third and the fifth together | A tool that neither restores modification times nor writes unchanged files; snapshots |

A tool that skips unchanged files usually finds them by their modification times, and so restores those.

The log's own rename of a new file sets only the change time, and `fdatasync` does not store the times of
later writes. A power loss would then have made an intact server look copied, in the very case that must
recover without a peer. So the log touches each file after its rename, with an `fsync`. The simulated disk
drops unsynced times at a power loss, and a seed fails if an undamaged server finds its files copied.

Two mistakes showed in the simulator. The first version ignored the newest log file, whose touch a crash can
prevent, and so missed a restore across the first batch of a file. It also waited for the members of applied
configurations. After a start, those of an idle tablet can name a server that was replaced long ago, and
seed 17 waited for ever. Only the voters of the latest configurations count now. The older rule for a start
without masters had the same fault (`RestartWithoutMastersDoesNotWaitForAReplacedPeer`).

The log keeps the old stamp until all peers have confirmed the server, so a restart does not end the wait.
`chown` looks like a restore in place, and no evidence separates the two. It costs a wait only if a peer is
down, and `--trust-copied-data` ends that.

Trusting the copy of a cleanly stopped server would spare a moved directory the wait. It is safe only if
every boot is durably witnessed before it serves. Not built.

## The returning witness

A may have been killed before it synced B's position, and then confirms B. The first elections after a start
wait for every running voter, so A's longer log wins. But a C that was only partitioned has not restarted, and
won with B's vote. That rule now also applies after a replica has lost sight of a majority
(`RestoredFilesLoseNothingIfTheLaggingVoterWasOnlyPartitioned`). That test first passed without the rule too.
With A's disk slow for 0.5 s after its start, 21 of its 60 tablets lose the write without the rule.

## Results

Real processes on tmpfs, with A and B killed 0 or 0.1 s after the acknowledgement, with and without the masters:

| Restore | Runs that lost the write |
|---|---|
| `cp --archive`, a rename of the copy, or changed files with their times | 0 of 24 |
| Changed files without their times, which only a witness can detect. Masters sync within 20 ms. | 2 of 8: both with the masters killed at once |
| The same, killed at once, and the masters sync at once | 0 of 20. It remains a race of about one sync. |

With the simulator's `restored_files_without_witness` alone, 5 of 12 seeds apply conflicting entries if copies
are trusted. With the detection, 40 of 40 pass.

`SyncBatches` with batches of 1 MB recycles a file every 16 syncs. Alternating on a shared disk, a sync took
2.30, 2.10 and 2.07 ms without the touch, and 2.17, 2.19 and 2.14 ms with it. The means differ by under 1%.

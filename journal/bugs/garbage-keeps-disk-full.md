# Overwritten rows filled the disks for good

**Found by** a model that tested storage and wrote none of the code (`storage/garbage_keeps_disk_full`).

**Symptom.** A fixed set of keys took 38% to 57% of each disk and was overwritten. The disks became `full`, and no
compaction was planned again.

**Cause.** A merge was due only at half garbage, whatever the space, and only if its *inputs* fitted in half of the
writable space. The garbage was estimated in rows, from a sketch with an error of 13%.

**Fix.**

- A background measurement replaces the sketch. It computes the marks of up to 64 blocks, and weighs the marked rows by
  their pages' sizes. It runs when the rows flushed since the last one could make a merge due, and every five minutes.
- The share at which a merge is due falls from a half to a sixteenth as the space that its output leaves shrinks.
- A merge needs space for its output only. That space counts as unavailable while it runs, so writes cannot take it.
- Sparse files are rewritten once their unreferenced bytes exceed the available space, also before the disk is `low`.

| Attempt | Result |
|---|---|
| Lower the threshold of the sketch | Rejected on paper: its error exceeds the shares that matter, and it knows no sizes. |
| Merge a key range at a time | Rejected on paper: a file is freed only as a whole, so segments would need a bounded size. |
| An output margin of an eighth, and a merge that is due when that just fits | With one tablet on 30% of a simulated disk, the log, the reserve and one second of history took the space between two checks, and two of three servers stayed full. |
| A margin of an eighth of the freed bytes, a merge that is due while 1.5 outputs fit, and a reservation of 10 s for one that nearly fits | Built. |

That fix exposed a deadlock. A merge took the last space, and its inputs stayed, because the checkpoint that releases them
needed a flush. A tablet whose flush has failed three times now returns to the segments of its last checkpoint, and starts
no compaction until the flush succeeds (`TabletStoreTest.MergeThatTookTheSpaceOfAFlushIsReverted`).

With one tablet on 30% of a 12 MiB disk, 19 of 60 simulator seeds still left a server full. In most, a merge had failed once,
and new rows took its space before the next attempt. Reserving the space of a failed or reverted merge left 1 seed, and
reserving for a merge that lacks up to half of its output, instead of a quarter, left none.

**Tests.** `DiskSpaceTest.OverwritesOfAThirdOfTheDiskContinue`, `TabletStoreTest.FullDiskMergesATabletIfTheOutputFits`.

**Cost.** On a nearly full disk, a merge may rewrite 15 bytes for each that it frees, and writes may wait for it. Each
start measures every tablet that has several segments. A rollback to 0.3.0 finds empty sketches, and so merges a tablet
when its rows double. A tablet whose remaining rows exceed the free space still cannot be merged
(`storage/large_tablet_keeps_disk_full`).

**That case, read again.** No small change frees it. The planner already falls back to the longest suffix of segments whose output fits.
But the overwritten rows are in the oldest and largest segment, whose file is freed only as a whole. Freeing it in steps needs
segments of bounded size, or holes in files that a durable checkpoint still names. Either changes what a crash recovers from, so neither was built.

# A forced recovery takes the newest replica, and retains the others

**Problem.** `nyala cluster recover` deleted every survivor that it did not choose, so its choice had to be perfect. Each fix added a
refusal or a timer, and the advice of several refusals lost rows. Five expected failures remained:

| Case | Before | Now |
|---|---|---|
| The newest survivor is damaged, an older one intact | Refused; the advice discarded the newest writes | Rebuilt from the newest; the older one is retained |
| All survivors are damaged, and the damage overlaps | Files that no command read | Each can be exported |
| The last replica is corrupt and quarantined | No candidate | Imported with its original checksums, and joined like a survivor |
| 30 blocks fail 99% of their reads | Refused in all of 60 attempts | Rebuilt with all rows |
| A repetition after the survivor's restart | Omitted the tablet and the time of the loss | The catalog has both |

The other survivors were also deleted while the rebuilt tablet had one replica.

## Decision

1. `SelectRecoverySource` takes the highest term and index. Integrity only breaks ties.
2. A replica that is removed across the index or term gap of a forced recovery first moves to a `retained-*` directory. A survivor
   retains its damaged logs before the masters choose.
3. A join is one attempt. If it fails, the group starts with the unchanged, damaged snapshot.
4. The command that commits a survivor also commits the time of its last committed entry.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Question | Option | Verdict |
|---|---|---|
| Who retains | The source downloads the others, as failed joins did | Needs their space and readable blocks, and puts all copies on one disk |
| | The masters order it before the rebuild | One more round, whose failure would have to refuse |
| | Each server, when told to remove the replica | Chosen. It needs no message, and a failure only delays the removal. |
| How | Copy the extents | Turns a transient read error into zeros, and needs the space |
| | Pin them in the extent store | The export would need the server stopped |
| | Hard links, and a log with one checkpoint | Chosen. It is the quarantine's layout. It also keeps other tablets' bytes in shared files. |
| Old servers | Require a feature level | Built first. It forced a finalization in the middle of an outage. |
| | Refuse only while a server that holds such data runs an old release | Chosen |
| Unreadable blocks in a damaged copy | Zeros after 30 s of unbroken failure, tracked per block | Removed: 215 lines, and it never ended for rarely readable blocks |
| | Zeros after 32 attempts or 1 s | Chosen. Such a copy fails its checksums, and is restored once its source is readable. |

## Wrong guesses

- That no read error needs a wait any more. Nothing would be lost, but 5 s of errors on another survivor would leave the table damaged for
  good, and cost an export and an import. So a join retries its downloads for 30 s, and the 30 s for quarantined and damaged logs stay.
- That the whole would be smaller. The choice, the join and the report lost about 170 lines, but the retention with its command and
  its warning has about 400. Dropping the join would remove more than that, and make the operator repair by hand what it repairs alone.
- The first retained logs began at offset 0, and a salvage read them as empty.

## Cost

- A join that a transient read error on the source defeats is not repeated. Before, the command refused until the error ended.
- Log errors that last over 30 s no longer stop the command. Its dry run names that server, and the log is retained.
- Retained directories use disk space until the operator deletes them, and need a file system with hard links.
- A retained replica is no candidate of a later recovery. Its rows return only by an export.
- A repetition reports the time from before the salvaged entries were added, which may be earlier than necessary.

**Tests.** `tests/unit/recovery`, and `test_survivor_verification.py` with real servers and the export.

**Layouts.** `DamagedSurvivorTest` runs with stored fingerprints and with the default layout, whose extents have a sixth of the bytes. Three
cases had failed in the latter, each because its set-up no longer produced its state, not through a bug:

- In two, a scrub found the damage within the 1 s before the majority was lost, and a copy repaired it. The recovery then had nothing to join.
- In `ManyRarelyReadableBlocksDoNotPreventTheRecovery`, 2 of 16 seeds left the other survivor without the whole first stripe, so the damage
  overlapped (inferred: its directories are in the failing blocks). The result reported the corruption, and that survivor was retained.

With the set-up adapted for the default layout only, all 26 cases pass with 12 seeds.

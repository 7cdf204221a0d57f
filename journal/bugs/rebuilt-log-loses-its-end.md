# A log that had just been rebuilt lost its end silently

Found twice. Seed 5001573 at 4d6678a made a server apply "entry 1 of tablet 56 with term 2" after seven entries of term 1 had committed.
An independent model tester then removed the last two files of a rebuilt log on real servers: the server elected a lagging replica, and scans
returned 280 of 380 acknowledged rows.

**Cause.** For an ordinary log the witnesses expose a truncation. A rebuild is a boot of its own, of which no other server knows a position.
Its boot record came first, and claimed the whole old log. So every prefix of whole batches was a valid log that satisfied every witness.

| Option | Result |
|---|---|
| Sync the markers of a rebuilt log | Built, and it passed its test. One damaged range that includes both markers would still pass for a torn write. |
| End the log with a file that has only an empty record | Built, and kept. It protects the batches before it only while it exists itself. |
| Store the end offset, or a summary, in the first batch | Not built. Release 0.5.0 would ignore it, and the end is unknown until the log is written. |
| Put the boot record last | Not built. A prefix would have the old boot's identity with a higher offset, which hides a rollback too. |
| Put the boot record last, and remove the identity from all earlier records | Chosen. No prefix has an identity, and release 0.5.0 already quarantines replicas without one. It needs no new format. |

**The same mistake.** A log that had lost all of its batches started a new identity in the same directory if there was no extent file, and the
damaged log was then deleted. Now that directory is quarantined. A retained replica's log also has its identity last, so that an export of a
truncated one reports an unknown end.

The first guess for the seed was that the restoration of readable blocks had cleared the replica's damage record.

**Cost.** None in normal operation. A log that release 0.5.0 has rebuilt keeps the weakness until a witness has heard of the next boot.

**Tests.** `TruncatedRebuiltLogTest`, `LogSalvageTest.LogWithoutAnIdentityHasLostItsEnd` and
`LogRebuildTest.DestroyedEndOfAnUnusedRebuiltLogIsNoTornWrite`.

# Damage to a log that had just been rebuilt dropped replicas silently

Found by seed 5001573 at 4d6678a: a server "applied entry 1 of tablet 56 with term 2", after seven entries of term 1 had committed.

**Cause.** Read errors made a server rebuild its log and exit. A power loss then dropped the unsynced marker of the last batch, and a
fault damaged that batch. Recovery discarded it as a torn write. A temporary log showed that seven replicas went with it, and that six were not
recorded as damaged. For an ordinary log the witnesses expose such a truncation. But a rebuild is a boot of its own, of which no other
server knew a position. The server created one of the replicas again from its split parent, and won an election with a former voter whose log was empty.

The first guess was that the restoration of readable blocks had cleared the replica's damage record.

| Option | Result |
|---|---|
| Sync the markers of a rebuilt log | Built, and it passed its test. One damaged range that includes both markers would still pass for a torn write. |
| End the log with a file that has only an empty record | Chosen. Its header proves every earlier batch, and its own loss costs nothing. It needs no new format. |

**What remains.** Damage that destroys both that file's batch and the end of the file before it, before the server's next sync.

**Test.** `LogRebuildTest.DestroyedEndOfAnUnusedRebuiltLogIsNoTornWrite` fails without the change.

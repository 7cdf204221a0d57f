# A stream missed undone deletes that followed four absent keys

**Found** by a review of [the detection of restores](stream-misses-restore.md), and listed as a known issue. A batch deleted ten keys, of which only the last had a row. A restore undid it, and
the stream continued without an error.

**Cause.** A delete is evidence only if every replica keeps it. The leader required that it had removed a row, and tried only four keys, since each cost a pass over the memtables.

**Fix.** No message or format has changed.

- A table with a version column keeps every tombstone, also in its history, so each one counts. Nearly all stored deletes of absent keys are in such tables: elsewhere such a delete is a row error.
- In other tables, the leader looks for all keys of the entry in the snapshot just before it, with an ordinary scan. Each page starts at the next deleted key, and the first row that it finds ends the search.
- The check covers only the keys of the span. After an undone split, a span has a part of its tablet, and a later split could have separated it from its evidence.

| Rejected without a trial | Why |
|---|---|
| One pass of the version collector over the range of the keys | It reads every block between them, once a second. |
| Take a key with one version in the entry as proof of a row | A standby's writes are not evaluated, and can delete absent keys. |

**Tests.** `RestoredStreamTest.FailsAfterAnUndoneDeleteThatFollowsAbsentKeys`, `FailsAfterAnUndoneVersionedDeleteOfAnAbsentKey` and `FailsAfterAnUndoneDeleteThatFollowsKeysOfItsOwnEntry` failed before.
`VersionSearchTest` compares the check with a model, in memtables and segments.

**Cost.** At most once a second for a tablet whose last change is a delete: one page of keys, which sorts the new versions of the memtables. If no key of the entry had a row, up to one page for each. It was not measured.

**Remains.** Only the last timestamp of the deletes is checked. In a table without a version column, an entry that adds and deletes the same keys therefore hides the deletes since the
previous check, unless a row follows. A list of the unchecked timestamps would grow faster than one check per read empties it. The leader could search backwards itself, but needs a new field to name its result.
`FailsAfterAnUndoneDeleteThatPrecedesAWriteWithoutEffect` is the expected failure.

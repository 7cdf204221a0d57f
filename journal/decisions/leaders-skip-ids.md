# A new leader of the masters skips IDs

**Problem.** A catalog that was rolled back [assigned its lost numbers again](../bugs/restored-catalog-reuses-ids.md). Three fixes had each added a check
for one kind of reuse, and a tester found the next kind each time. After a restore of all disks no server can know of the rollback.

**Decision.** A rollback always causes an election. So each leader first commits `skip_ids`, and only then decides DDL and splits. The catalog keeps the
skipped ranges, because it takes any other unknown ID for a dropped tablet, and because a report of one exposes the rollback. An
[earlier fix](../bugs/reused-child-ids-misled-clients.md) had rejected IDs from the time for lack of that record.

| Question | Chosen | Others, rejected without a trial |
|---|---|---|
| 64-bit numbers | The time in microseconds, as after a recovery. The new history's numbers then exceed the lost one's, which clients and the recovery assume. | Random gaps lose that order. They remain for a clock that is behind, and are at most one second, so that a recovery's time still exceeds the IDs. |
| Whose time | The median of the tablet servers | One master's fast clock would move all IDs ahead of every later recovery. The hybrid clock can stand still at the restored value. |
| 32-bit numbers | A random gap of up to a 3,000th of the remaining numbers, at first 1.07 million. Two histories that use n numbers share one with a probability of about 2n in a million. | The time in seconds repeats for 500 s after 500 added columns. A constant maximum exhausts the numbers after 8,000 elections; now the maximum is still 8,000 after 30,000. |
| When | At each election | With the first DDL: the plan of an alteration needs the applied numbers, so it would take a second step. |
| A new cluster's first leader | Skips nothing, since it follows no history | Every cluster would have 16-digit IDs from its start. |

**A wrong first version.** An alteration that one leader had begun and the next one published took the second leader's version, and
`DdlFailoverTest.AlterationHappensOnceInEveryTablet` could no longer count its effects. The leader that begins an operation now decides. So if a copy is taken during
an addition of ranges, and only the lost history refuses that addition, that history's next version can repeat.

**A second one.** The leader skipped in its first step, when a restarted master knows no tablet server, and so used its own clock. An independent model tester
started a master one hour ahead. The next recovery then gave an altered table a lower version, which a running client ignored, and its scan lacked a range. The leader now waits
for a majority of the tablet servers, or until none is unknown. Without a live one it takes a random gap, and skips again later (`CatalogRollbackTest.FastClockOfARestartedMasterMovesNoId`).

**Cost.** DDL waits for one more commit after an election, and after a restart of the masters for the tablet servers' heartbeats, and the leader decodes each table's schema once. The catalog grows by two numbers for each leader that
has created tablets. After the first election, new tablets have IDs of 16 digits, which take 8 bytes as a varint instead of 1 to 3. Their effect on throughput was not measured.

# A recovery of the masters did not see what only quarantined replicas had

**Found by.** An independent model tester, twice.

**Cause.** The survey took only configurations from quarantine.

| Symptom | Fix |
|---|---|
| A tablet had split after the copy, and its up-to-date replicas were quarantined. The rebuilt parent named children that no catalog had, so the table timed out for good while the check saw no unavailable tablet. Once the parent was deleted, the children's rows were reported as lost. | Servers also describe the lineages and splits in their quarantine. The masters use them for keys that have no majority. |
| A column had been added after the copy. An alteration between the two recoveries gave the catalog a higher version of another history, and the rebuild then discarded the column's values without a word. With a dropped column, the rebuild failed for good. | The columns of a table cannot be altered while a recovered catalog has a quarantined tablet of it. If that server was down meanwhile, the rebuild needs `--accept-loss` to discard a column. |

A quarantined split counts as reserved unless both children exist, so that the existing second pass of `nyala cluster recover` creates them. It is ignored where a forced recovery has since undone it.

**Rejected.**
- Adopting quarantined schemas would complete a timed-out drop of a column that no live tablet has.
- Making the recovery's own alteration wait for those tablets would also hold back the drop of the table, which is the way out if no replica is found.

**What remains.** If the quarantined server is down during that alteration, and its replica has dropped a column that the catalog keeps, the tablet cannot be rebuilt. Its rows can be exported.

**Tests.** The three tests of `SplitRecoveryTest` with `Quarantine` that use a backup, and `QuarantinedColumnTest`.

## Regressions of the fix

Another independent model tester found two.

- **A live table counted as dropped.** Its children were in the quarantine of a server whose former ID nobody knew. They seemed deleted, and had displaced the parent that a survivor had.
  The survey now lists such IDs, so they must be named. And children displace a rebuildable parent only if all of them can be rebuilt too.
- **A server "did not answer"** after its quarantine had been deleted by hand, and the advice was to ban it. An unreadable directory is now left out.

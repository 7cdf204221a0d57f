# A rename that also added a range could half take effect

**Found** as the open case of [an earlier fix](timed-out-rename-of-rolling-table.md).

**Cause.** For a rolling table, such a call began only after the name's previous table had given it up, because an operation with unpublished tablets could not be suspended. A timeout in between left only the reassignment.

**Fix.** It is always one operation. While it waits for the name, the command `ends_only_creation` makes its new tablets count as created, as they do in `SEALING`, so that additions can suspend it.

**A wrong guess** was that this suffices. The due ranges of a new rolling policy are unpublished too, so the table would reject rows once they are current. Such a call now leaves them to the roller.

**Tests.** `RollingTableRenameTest.RenameThatAlsoAddsARangeAndTimesOutCompletes` and `RenameThatAddsAnExplicitRangeAndTimesOutCompletes`.

**Cost.** A range that the call names takes no rows until the rename ends. Below feature level 5, no rolling range is added while such a call waits.

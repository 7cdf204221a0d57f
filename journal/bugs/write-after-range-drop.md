# A write after a range's drop got a timestamp below the drop's

**Found** by a model that tested the core and wrote none of the code. With one clock 300 ms ahead, 11 of 15 scans at such a
write's timestamp failed, because they needed the dropped range.

**Cause.** The drop's timestamp exceeds every server's clock, but the other servers learned it only with their next heartbeat.

**Fix.** The `REMOVING` stage sends that timestamp to every live tablet server. `DdlTest.EveryClockHasPassedTheDropOfARangeWhenItReturns`
fails without it.

**Failed attempt.** The task alone never ran, because the command that published the drop also removed the first batch of
tablets, and so ended the stage. It now removes none.

**Cost.** One more catalog command, and one more call to each tablet server, per drop of ranges. Servers of earlier releases ignore the new field.

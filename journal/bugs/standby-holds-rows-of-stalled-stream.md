# A standby of a table with bounded ranges got no rows without its source's masters

**Found** by an independent model tester. After 20 s without two of three masters, `--keep-later-changes` kept 100 of 2,100 acknowledged rows.

**Cause.** The [earlier fix](standby-stops-without-source-masters.md) was tested only with a table without gaps. With gaps the resolved timestamp needs the masters, and a round held all rows after it, up to 128 MiB.
One unavailable tablet held the rows of all others in the same way.

**Fix.** Once the resolved timestamp has stood still for 1 s, and for four times its last interval, the round's target follows the received rows. The second condition lets a stream with many tablets, and so long intervals, still reach a target.

**The first version** also took a slow catch-up for a stall. Its target kept moving, passed replaced ranges, and restarted the session, so seed 9 of `PlannedPromotionLosesNoRow` missed its timeout.
A stall now begins only after a round has ended. A stall that interrupts a catch-up therefore still holds the rows after its target.

**Test.** `StalledStreamTest`.

**Cost.** If the source has replaced a range during such a stall, the session starts again from its checkpoint. The rows behind a replacement that the standby already knows stay held.

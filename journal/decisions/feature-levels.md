# Rolling upgrades through feature levels

## Problem

Peers required equal protocol versions, and a follower that could not decode a committed command ended its
process, at every restart too. So one new leader could have stopped all older servers.

## Decisions

**One number for the wire and the disk.** A version range per format, negotiated per connection, was the first
plan. But a log entry outlives its connection, and reaches servers that join later, so only a cluster-wide value is
safe for commands. Once that exists, a second mechanism for messages adds nothing. The peer protocol version is gone.

**An operator finalizes.** Raising the level when the last server is upgraded needs no command, but ends the option
of a rollback at the moment when the new release first runs everywhere. The price of the explicit step is that it can
be forgotten, so the verdict warns of it. A catalog without a level (new, or from 0.2.0) has nothing to roll back to,
and gets the highest common level at once.

**Each server stores the level.** Otherwise an older program would learn it only from a master, after replaying a
log that it cannot read.

**An unknown command is handled as corruption.** Skipping it makes replicas differ. Only pausing the replica keeps
all later entries in memory and pins the log. The path for corrupt replicas already gives up leadership, fetches a
copy from beyond the entry, and has the replica replaced if that keeps failing.

## The test's second executable

No earlier release can join a cluster of this one, so there is no real predecessor yet. A flag that lowers the level
would test one executable against itself, and would ship a switch that only tests need. `nyalad-previous` instead
links another `GetRelease()`. It rejects the level 2 tablet command, so a missing check appears as a corrupt replica.
Writing the gate found one: every schema change used the new command, although only a change of retention needs it.

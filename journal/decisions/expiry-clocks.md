# Expiry that no jump of the clocks can hasten

Ranges and history expired by wall clocks. A majority of machines outvoted one wrong clock, but a cluster on one machine has no
majority, and a bad time server moves all clocks together. Five seconds of a wrong clock dropped every range of a table.

The only independent evidence of elapsed time is a monotonic clock. It does not survive a reboot, so downtime cannot be told
from a jump. Both must delay the expiry, and the question is how the delay ends. The options below were reasoned through, and only
the chosen ones were built.

| Option | Why not |
|---|---|
| Trust a new time after it has lasted for some minutes | A clock that stays wrong overnight still drops everything |
| Stop all expiry after a jump, until an operator acts | Every long downtime then fills the disks |
| Start from the last stored timestamp | Timestamps follow the jump, so a restart during it adopts the wrong time |
| One lagging clock for the cluster, which catches up slowly | A cluster that is stopped every night never catches up, and its new tables and new history inherit the lag |
| Adopt the clocks whenever a policy is set | Lengthening the retention during a jump would drop the table |

## Ranges: a clock for each table

`ExpiryClock` starts when a table gets a retention, advances with the leader master's monotonic clock, and is stored in the catalog.
Ranges keep expiring at the true rate during a jump, so the table does not grow. A failover loses the time since the last stored
reading, at most a minute. So a lag of up to an hour shrinks by an eighth of the elapsed time. The price: clocks that are wrong by
less than an hour drop a range early by an eighth of the time for which they have been wrong. A larger lag stays, and is reported.

## History: the gaps of each server

History has no operator's step, and needs none. A version is expired once the server has run for the retention since its
timestamp, whatever the clocks did. `ClockGaps` lists the intervals of wall time that the server has skipped, and the floor is
counted back around them. After one retention a gap has no effect. The list is logged every 10 minutes; an outdated one only
makes the next boot's gap longer, so no sync is needed.

That rule does not suit ranges, whose keys come from the clients' clocks: one retention after a jump, it would drop the rows
that had just been written with the right time.

## What remains

- A retention that is first set while the clocks are fast starts from their time.
- The catalog forgets former column names by timestamps. An operation during a jump can therefore make snapshots from before a
  column's rename or drop fail with `SnapshotExpired`.
- Rows that are written while timestamps are ahead keep their history until the time has caught up.

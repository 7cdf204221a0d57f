# Witnessing a write before acknowledging it

**Problem.** C is down, B's volume is snapshotted, A and B acknowledge 300 rows, both are killed, and B is
rolled back. B and C elected a leader, and the rows were gone although two disks were intact. File times
([restored-files.md](restored-files.md)) see no block-level rollback, and took a `chown` for a restore.

## Options

| Option | Fault-free write | With a replica down | Restart | Built |
|---|---|---|---|---|
| 1. A large quorum, or a majority with witnesses per server | The slower follower | One more round trip and sync, for all tablets together | A majority of the witnesses | Yes |
| 2. A fourth, metadata-only voter per tablet | The slower follower, or a message per entry to the fourth | The same round trip, but with state and messages per tablet, and a third more replicas to place and repair | Nothing | No |
| 3. A restarted replica waits for all other voters | Nothing | Nothing | Blocks during any other outage, so a power loss with one machine gone never recovers | As option 1 with two witnesses |

Option 3 has the write path of fd4dc8a, so that commit gives its latency below. The next table counts the work of
one single-row write, on six tablet servers with 4,000 tablets: 5,000 sequential upserts at 7fda248, twice, on a
busy machine.

| Per write | Option 3 | Option 1 | Option 2, sent every entry | Option 2, asked only for a late replica |
|---|---|---|---|---|
| Source | Option 1 without its witness calls | Measured | Halfway between measured runs with 3 and 5 replicas | Counted from the protocol |
| Messages | 4.9 to 5.1 | 5.0 to 5.3 | 6.8 to 6.9 | As option 3 |
| Syncs | 3.0 to 3.1 | 3.0 to 3.1 | 4.0 | As option 3 |
| CPU time, us | | 450 to 570 | 550 to 590 | |
| With one server dead: messages | 4.9 to 5.0 | 14.4 | About 6.8 (counted) | About 6 |
| Syncs | 2.5 (counted) | 6.0 | 3.5 (counted) | 3.0 |
| Memory of a server with 2,000 replicas | Nothing | Five records (counted) | 1.6 MiB, at 2.4 KiB a replica | The same |

A voter without rows costs about what a replica of these empty tables does, which is why five replicas stand in for
it. With a dead server, half of the tablets take the witnessed path. There option 2 is far cheaper for single
writes, because each of two servers calls all five of its witnesses. Under load the order reverses: `freight` had
101,000 entries a second, each of which option 2 must position and acknowledge, and 5,000 witness calls. Option 2
also blocks a tablet after two failures of any kind among four servers, and adds a third to placement and repair.

## Cost

`nyala bench run bench/workloads/dense/{small-writes,freight}.toml --set duration=10`, on an idle 32-core
machine, three alternating runs. 04d72d9 also has early suspicion and the scheduler, so the ratios are not
those of witnessing alone. Point reads use no large quorum, and yet their p50 in `freight` rose from 0.98 to
1.34 ms.

| | fd4dc8a | 04d72d9 | Ratio of medians |
|---|---|---|---|
| `small-writes` p50, ms | 1.00, 1.04, 1.22 | 1.20, 1.26, 1.30 | 1.22 |
| p99 | 1.79, 1.79, 2.08 | 2.46, 2.50, 2.50 | 1.39 |
| Rows per CPU-second | 1,469, 1,422, 1,295 | 1,311, 1,274, 1,241 | 1.12 in CPU |
| Expired waits; witness calls | | 4 to 15; 1,100 to 2,000 | |
| `freight` at 400,000 rows/s, p50 | 6.6, 6.2, 6.7 | 8.1, 9.3, 8.4 | 1.28 |
| p99 | 36.4, 23.6, 28.7 | 42.0, 37.9, 35.8 | 1.32 |
| Rows per CPU-second | 62,100, 64,500, 63,000 | 58,200, 56,600, 58,600 | 1.08 in CPU |
| Expired waits; witness calls | | 5,300 to 5,500; 38,000 to 49,000 | |

The target of 1.25 is met for CPU and for the small writes' p50, and missed for the other three. In the
simulator, with syncs of up to 2 ms, the two witnessed steps of a failover take 2 to 4 ms each.

## The model

| Shape | States |
|---|---|
| 2 witnesses, which may be rolled back or replaced; 3 boots | 64,000 |
| 3 such witnesses | 958,000 |
| A change between two sets of 2, with 3 boots; the test uses 2 | 13,900,000, in 41 s |

Five witnesses with three boots did not finish in five minutes, so that shape has two boots.

The simulator's `restored_disk_in_outage` alone fails 23 of 36 seeds, with two leaders in a term or conflicting
entries, if answers count as witnessed once they are synced.

## What differs from the first design

- **Reads need only a majority** (wrong; see [restored-copy-gives-stale-gets.md](../bugs/restored-copy-gives-stale-gets.md)). A later
  election was itself durable, so every majority of confirmed servers
  includes a voter that remembers it. Only entries, votes and fences pay.
- **Unequal quorums** replace a separate mode for three machines: half of the witnesses for a position, more
  than half for a boot.
- **A missing record confirms.** Calls name the witness's ID and records are never removed, so a missing record
  is position zero. The real trap is a new server that answers for the old one, and the model shows that.
- **No boot ID resets the match index.** A rejection at or below it proves the loss, and an ordinary restart keeps
  the index that copies of sealed tablets rely on.
- **A late contradiction cannot simply fence its bringer.** After a large quorum nothing is witnessed, so a
  rolled-back server is rightly confirmed while intact peers know later positions. Fencing those would cost
  the majority. Peers now remember only positions that a quorum has witnessed.
- **Fencing touches no data.** If the bringer moved its data aside, one wrongly confirmed server would empty all
  others. The first version also let a stale server contradict the *next* boot of a restored cluster. Records now
  carry the earlier boots, and a boot confirmed after the last common one settles the matter.
- **Three tablet servers and three masters.** Two peers and one master stop writes when that master and a peer fail.
  Two peers and three masters cannot restart without the masters. Requiring one of the two peers in every quorum
  lets both confirm alone.

## Mistakes that tests found

| Symptom | Cause |
|---|---|
| With 400 ms syncs, up to three elections per tablet instead of one, in 4 of 100 seeds | A pre-vote overtook the witnessed vote. A candidate with a synced majority now waits. |
| A write took 248 ms after a failover had ended | Leadership was transferred to the paused server. An overdue server that lacks a committed entry is refused. |
| A master waited for ever after `cluster recover` | It could not apply the entry that declared its witnesses lost. Witnesses now pass those IDs on. |
| `cluster recover` refused a survivor that had restarted | It was inactive without its lost witnesses. |
| Servers waited for ever after a witness was wiped, in 4 of 1,500 seeds | The successor had joined the new set, and was then taken for a witness that had changed its address. |
| A tablet with two live voters never elected after `cluster recover` | Of five witnesses, two were declared lost and a third was dead, and a position needed all remaining ones. |
| Two servers waited for ever after one of their four witnesses died and, 1.5 s later, another was wiped | Three of four were needed. A wiped witness now leaves a set of three, and its successor checks the history too. That is outside the model: the position that only the wiped and the dead witness had is unprotected until the server has reached a third. |
| Two of three servers started 339 elections in 60 s, and won too few | One had been paused at the start, so the other had only the server that died as its witness. A silent peer now makes a second. |

## Lost witnesses in the model

The model lets each boot learn of a loss at any time, and then uses the smallest quorums of any waiver. Modelling
the four kinds of waiver separately took over 9 million states for four witnesses.

| Lost witnesses | Rollback at any time | Rollback after the server has reached the others |
|---|---|---|
| 1 of 2 | Violation | Holds, 8,000 states |
| 1 of 3 | Holds, 51,000 | |
| 2 of 3 | | Holds, 99,000 |
| 1 of 4; 2 of 4 | Violation | Holds, 261,000; 557,000 |
| 1 of 5; 2 of 5 | Holds, 1,900,000; 4,300,000 | |
| With a pair of the same role: one of it; two of the others | Holds, 1,800,000; 4,300,000 | |
| Both of that pair | | Holds, 3,200,000 |
| 1 of 3, which answers again | Violation | |

The last row is why a dead machine is never waived by a timeout, even after its replicas were replaced. For the
same reason a silent witness that is draining, which used to be waived, now is only once it holds no replica.

## A split of three against five

The quorums for a position and for a boot must intersect, so what a partition gains, a restart loses. The table
gives the tablets that commit on the larger side, of 40,000 sampled placements and splits. 71% have their majority
there.

| Witnesses, position quorum | 3 masters and 5 tablet servers | 8 tablet servers | Price |
|---|---|---|---|
| 5, 3 (kept) | 48% | 45% | |
| 5, 2 | All | All | A restart waits if two witnesses are down, as after the loss of a location |
| 4, 2 | 66% | 60% | The same |
| 7, 4 | All | All | 40% more calls, and no writes without the masters and one tablet server |

With 30 of 300 servers cut off, all four keep 97%. None helps a call that spans all tablets, since 29% of them have
no majority on that side; that is the likely reason for the audit's 2% of write calls.

## Old memory images

| After a pause or clock jump of 3 s | Result |
|---|---|
| Restart the process | Rejected: the replay of up to 768 MiB delays the catch-up. |
| A new boot ID in the same process | Rejected: the history grows with each pause, and a master's new ID makes every server send a full report. |
| Step down, and have the position at the resumption confirmed again | Built. In one run of `dense-light/pause`, the server had caught up 0.2 s after its 15 s pause. |

The position is frozen until then, because a log that grows would hide the difference. An image whose clocks
resume too shows no gap.
A witness returns its highest offset of the boot instead, which exposes most such images within 2.5 s.

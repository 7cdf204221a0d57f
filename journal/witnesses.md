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

Options 2 and 3 were compared by reasoning only. Option 3 has the write path of fd4dc8a, so that commit is its
figure.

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

- **Reads need only a majority.** A later election was itself durable, so every majority of confirmed servers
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

## Not built

A long pause does not count as a new boot. A resumed memory image need not show one, since its clock resumes too.
A witness returns its highest offset of the boot instead, which exposes most such images within 2.5 s.

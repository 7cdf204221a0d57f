# The simulator lost no third witness

**Found by** a model that audited the tests. After seeds had failed, 693f454 and 28e2c87 made the faults wait until a lost
witness was replaced, so nothing checked safety beyond that limit.

**First attempt.** Without the limit, 3 of 1,000 seeds timed out while a server asked for `--lost-witnesses`, and so never
reached their final checks.

**Change.** Half of the seeds ignore the limit. Once one has exceeded it, the simulated operator passes the lost machines
in `--lost-witnesses` to a start that has waited for 30 s, and all final checks run.

## Seeds that also failed before this change

All are from 1d6e8a4.

- **241, 686 and 2029,** with only `lost_machine`, `wiped_disk`, `restored_disk`, `power_loss`, `lost_log_records` and `partition`. A server
  started after two of its witnesses had lost their machines or disks, one of them a peer. Since [rollback-of-machine-loses-writes.md](rollback-of-machine-loses-writes.md)
  such a start needs the flag, which the simulated operator did not know. The README's known issues now name the case.
- **215.** A start is one task of the simulator. One began while the disk was 2,640 times slower for 2.7 s, so all of its
  retried reads were charged at that rate, and the machine stayed busy for over 180 s after the process had ended. The
  debt of an ended process now ends with the overload. The product was not involved.

## Review

A model that wrote none of this found it stricter on safety, and less strict on progress. One start was assisted although only
one server was lost; the operator now never acts before a second loss. What remains: in every seed, a start is assisted if it
waits for two lost machines, or for a lost peer after any two servers were lost, whether or not those were its witnesses.

A second model, which wrote neither commit, reviewed b8619e3. It only adds a condition, so every start that it assists was
assisted by 13a98f8 too. The limits above are stated correctly. Its count of two losses includes those that were repaired long ago.

## Seeds of 4aace6d that the operator did not recognize

A temporary log of each witness's state showed that all three are the documented outage, in which the product must wait. The
guess that the new mode had caused all of them was wrong: it was off in the first two.

| Seed | State | Mistake of the simulated operator |
|---|---|---|
| 7308489 | A sole master restarts. Of its four witnesses, one machine is lost, and one has a successor. | It took the two that answer for a pair of masters, which confirms alone. |
| 7315855 | A tablet server restarts in the same state, and the masters have removed the replaced witness. | It expected both IDs in the message, which omits a removed one. |
| 7319087 | An active server is cut off for most of 21 s, and three of its five witnesses are lost meanwhile. | It assisted only starts, although the verdict asks for a restart with `--lost-witnesses`. |

In the first two, a position needs two of four witnesses, so only the two that are gone may have known of a rollback.

**Change.** The operator now recognizes the first two states. It restarts an active server only in a seed that has skipped the
replacement of a witness, after 30 s, and if the server reports `missing_witnesses` and names none that can return. No check, limit,
fault or seed has changed. The three seeds pass with one assistance each, and all final checks.

**Tests.** In `RegressionTest`, which fail without the change: `SoleMasterWithALostAndAReplacedWitnessOfFourNeedsTheOperator`,
`StartWithALostAndABannedWitnessOfFourNeedsTheOperator` and `RunningServerThatLosesThreeWitnessesOfFiveNeedsTheOperator`.

**Review.** A model that wrote none of this found it as strict on safety, with two gaps on progress. A tablet server whose two
answering witnesses are a pair of tablet servers was assisted too; it no longer is, and the three seeds still pass. The other gap
remains: the assistance of an active server trusts its `missing_witnesses`, so it would hide a false report in such a seed.

# The final seeds and bug scripts of 0.5.0

A model that wrote none of the features ran these on one 32-core machine, at a load average of 90 to 175. It wrote the three fixes below.
[Another entry](upgrade-and-client-timings-0-5.md) has the client timings.

## Seeds

The goal of 20,000 fresh seeds was missed: 7,400 ran, from 5,000,000 on.

| Commit, or the same C++ code | Seeds | Failures |
|---|---|---|
| a5544ae | 1,000 | 0 |
| 4d6678a | 1,600 | 2 |
| 23cd898 | 400 | 0 |
| d390d80, the final code | 4,400 | 4 |

Two more runs of 100 seeds tested the fixes. That from 4900100, at 23cd898, had only faults of power and of the log, and two failures.
Another model ran about 3,700 more. Of some 1,700 from 6,000,000, on the branch that added purges, two failed as below and one through the
[false alarm about a forgotten parent](forgotten-parent-is-copied-again.md). None failed of 1,000 from 6,100,000, with standbys and purges, or of 1,000 from
6,200,000, on the final code.

| Seeds | Cause | Change |
|---|---|---|
| 5001573 | **Committed entries were lost** after [damage to a log that had just been rebuilt](rebuilt-log-loses-its-end.md). | 23cd898. It shifts the run, so a directed test is the evidence. |
| 4900148 | [Tombstones truncated a get](tombstones-truncate-a-get.md), which failed. | d390d80. The seed passes. |
| 6000394, 6001392 | [A split parent blocked a start.](split-parent-blocks-start.md) | 4d6678a. Both pass. |

These still fail. None shows a lost write or a wrong answer, but each ends before some of its final checks.

| Seeds | Symptom | Cause |
|---|---|---|
| 5001214 | The final write's outcome stays unknown | The budget of retry records expired the write 0.4 s after its issue, as a trace shows. The scenario shrinks the minimum age from 20 s to 249 ms. The limit is a known issue. |
| 4900172, 5004129 | A write does not end within 300 s | Its split parent is deleted, and one voter that the client knows was replaced. The client waits for that voter for 10 minutes. The scenario keeps a parent for seconds, but leaves `tablet_confirmation_lifetime` and `unresolved_write_lifetime` at their defaults, which assume 10 minutes. |
| 5003020, 5004712 | A server awaits its first sync for 180 s | It started while its disk was 4,684 or 1,716 times slower, and [the whole start has that price](simulation-findings.md#open-a-start-is-charged-at-the-price-of-an-overload-that-has-ended). Both pass with a timeout of 30 minutes. |
| 5003768 | "has removed what may be a last copy" | The two victims shared only split parents, so no tablet lost its majority. The seed passes if `HoldMajorityOfATablet` skips retired replicas, as it now does for split parents. |
| 36, at 8b5dee9 | A server never becomes active | The documented wait for two of four witnesses, one lost and one replaced. A change of witnesses was unfinished, so the metric counted six, and the simulated operator acts only at four. The seed passes once it acts. |

**Review.** The exemption of forgotten parents from the check of durable votes (5297fe4) is accepted. It begins only when the catalog
applies `forget_splits`, and the check of the clock still runs.

## Bug scripts

Each of the 209 scripts ran once, without its further modes: 183 at a5544ae, before standbys and purges, and the 26 for connectors and
stress at 4d6678a. Seven on log damage passed again at d390d80.

| Shows its bug | State |
|---|---|
| `open/import_rejects_label_ending_in_total_word` | A known issue |
| `consensus/get_needs_witnesses` | A [design limit](../decisions/get-needs-witnesses.md) |
| `stress/writer_hangs_after_outage` | A get with a timeout of 1 s took 5 s, in one run on the saturated machine. On c3cd2486, with a load average of 15 and priority over the other programs, it took 1.5 s and the script passed. |

| Outdated by a deliberate change | Passes with |
|---|---|
| `catalog/recovery_cannot_name_newer_servers` | `--lost` for the silent servers |
| `catalog/recover_refuses_lagging_survivor` | No assertion that the survivor is ready, since it waits for its peers |
| `storage/log_damage_within_limits` | A parser for padded batches |

`open/backup_minimum_pydantic` needs package metadata, and passes when it reads `pyproject.toml` instead. The other 202 pass unchanged.

## A second test of the upgrade

A script outside the repository took seven servers from c7b0edb to a5544ae, and in a second run to 4d6678a. It upgraded them one at a
time, rolled back, upgraded again and finalized, with emptied disks on both releases. A client of each release compared its inserts,
deletes, increments, gets and snapshots with a model throughout. No row differed, and five restores of full and incremental backups
equalled a model of 600,000 keys. After a split, the old client's gets, scans, writes and backups were refused with the release that they need.

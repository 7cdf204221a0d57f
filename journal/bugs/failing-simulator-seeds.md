# Simulator seeds that still fail

**Finder.** The simulator, in 20,000 seeds from 7700000 and 20,000 from 7800000. Seed 7718382 broke a safety check, and
[its cause is fixed](restored-replica-forgets-its-term.md). These seven end with a failed check of progress, a timestamp or a refusal, so their
final checks of the data do not run. Their logs were read, but no cause was confirmed and no fix was tried.

| Seed | Symptom | What the log suggests |
|---|---|---|
| 7703886 | A server exits with `RESOURCE_EXHAUSTED` | It quarantines a damaged log while its disk is full, and cannot create the new log. [Fixed](quarantine-on-full-disk-exits.md). |
| 7707901 | A server does not rejoin within 180 s | Two of its witnesses stay down during that wait. |
| 7718721 | A valid write is refused with "there is no column" | The column was dropped and added again 0.6 s earlier, and a master had just lost power. The client used an older schema. |
| 7719782 | A change of members is pending after 180 s | The tablet has a leader and two of three voters, but its learner is not promoted. 17 throttled copies were installed while writes continued, so they may not gain on the log. |
| 7800903 | An entry is 58 h in the future | The sole master and one of three tablet servers start with that clock error, while the other two have faults. |
| 7801164, 7811723 | A tablet has no leader after 180 s | The damage scenario quarantines two servers during a change of members, and waits for health before it runs a recovery. |

**Test.** `tests/known_bugs/test_simulator_seeds.py` has an expected failure for each.

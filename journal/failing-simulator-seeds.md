# Four simulator seeds that still fail

**Finder.** The simulator, in seeds 7700000 to 7719999. A fifth, 7718382, broke a safety check, and
[its cause is fixed](restored-replica-forgets-its-term.md). These four end with a failed check of progress or of a refusal, so their
final checks of the data do not run. Their logs were read, but no cause was confirmed and no fix was tried.

| Seed | Symptom | What the log suggests |
|---|---|---|
| 7703886 | A server exits with `RESOURCE_EXHAUSTED` | It quarantines a damaged log while its disk is full, and cannot create the new log. |
| 7707901 | A server does not rejoin within 180 s | Two of its witnesses stay down during that wait. |
| 7718721 | A valid write is refused with "there is no column" | The column was dropped and added again 0.6 s earlier, and a master had just lost power. The client used an older schema. |
| 7719782 | A change of members is pending after 180 s | The tablet has a leader and two of three voters, but its learner is not promoted. |

**Test.** `tests/known_bugs/test_simulator_seeds.py` has an expected failure for each.

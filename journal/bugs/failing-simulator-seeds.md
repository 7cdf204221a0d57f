# Seven failing seeds of the simulator

**Finder.** The simulator of release 0.4.0, in 20,000 seeds from 7700000 and 20,000 from 7800000. Seed 7718382 broke a safety check, and
has [its own entry](restored-replica-forgets-its-term.md). Any change of the servers gives a seed another run, so no test names a seed.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 7703886 | A server exits with `RESOURCE_EXHAUSTED` | After a quarantine, it created the new log on a full disk. | It waits for space. |
| 7718721 | A valid write is refused | The client took a schema from between a column's drop and its return. | Only a confirmed schema refuses a write. |
| 7800903 | An entry is 58 h in the future | [A sole master trusted one clock.](wrong-clocks.md) | See there. |
| 7719782 | 17 copies of one tablet, and no promotion | Other tablets' records ended the copy's pin of the shared log. | Below |
| 7707901 | A server does not rejoin | The scenario kept one machine off while a lost one was still a witness. That start [waits](../../docs/witnesses.md#when-witnesses-are-missing). Naming the lost machine in `--lost-witnesses` was tried, and fails: the other three of four must still confirm. | The scenario expects such a server only after the machine is back. `RegressionTest.StartWithALostAndAStoppedWitnessOfFourWaitsForTheStoppedOne` |
| 7801164, 7811723 | A tablet has no leader | Two quarantines destroyed a majority during a move, which the scenario ignored, so it ran no recovery. | It tests the quorum of both halves of the latest configuration. |

## The pin of a copy

The first guess was that the throttled copies did not gain on the tablet's writes. But those were 100 kB of 1.5 MB of log, and the
throttle cannot slow the rest. The pin ended every 6 s, and a copy took 18 s.

| Option | Result |
|---|---|
| Write the pinned entries again at the log's end | Not built. Their payloads must be read back, and a repeated record of an applied entry truncates the later ones in a replay. |
| An unlimited pin | A slow copy fills the disk. |
| Limit the tablet's own bytes as before, and the whole pin to half of the spare space | Chosen |

The cost is a longer log, and so a longer start, while such a copy runs. `CopyTest.WritesToAnotherTabletDoNotMakeACopyRepeat` covers it.

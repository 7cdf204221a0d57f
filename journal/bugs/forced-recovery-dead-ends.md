# Three cases in which `cluster recover` left a table unusable

Found by a model that tested the catalog and wrote none of the code.

| Script | Symptom and cause | Fix | Test |
|---|---|---|---|
| `recovery_cannot_name_newer_servers` | After `master recover`, a lost server that had joined after the copy had no address, so it could not be named. | Tablet servers describe their peers with their IDs, and the recovery adds their records. | `MasterRecoveryTest.ServersThatJoinedAfterTheCopyCanBeDeclaredLost` |
| `recover_refuses_lagging_survivor` | The survivor tested for a lost majority in its own outdated configuration. | The request carries the catalog's configuration, and the newer one counts. | `LostMemberTest.SurvivorThatMissedAChangeOfMembersIsRecovered` |
| `learner_blocks_drop_of_lost_tablet` | A drop waited for the seal unless every member was lost, including a learner or a corrupt replica. | It skips a tablet whose remaining voters are live and no majority, unless one of them is being recovered. | `LostMemberTest.TabletOfWhichOnlyALearnerRemainsCanBeDropped` |

**Cost.** Two fields that earlier releases ignore.

**A consequence of another fix.** The set-up of `recover_refuses_lagging_survivor` waits until the survivor is ready, and now
times out: the two lost servers are its witnesses and peers, so it [waits for them](rollback-of-machine-loses-writes.md).
Without that wait, the script's `cluster recover` succeeds and all 1,500 rows return.

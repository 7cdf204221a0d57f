# `cluster recover` chose a stale or a damaged survivor

Found by a model that tested the operator's tools and wrote none of the code, with
`failed_recover_pins_stale_survivor` and `recover_chooses_corrupt_survivor`.

**Symptom.** After a run that had failed, the repetition ignored more recent replicas, and lost 100 rows. Of two equal
survivors, the one with undetected damage was chosen, and the masters deleted the other.

**Cause.** The catalog never replaced a committed survivor, since a delayed request could still have made it found a
second group. Only quarantined candidates were verified.

**Fix.** Before the survey, the master sends each candidate a request without tablets. The server verifies the
extents, refuses the requests of earlier catalog commands from then on, and says whether one is still running. Each
request names a boot, so the refusal need not be stored. The master replaces a survivor only after that answer, and
only if no other recovery has committed meanwhile. A sole candidate is not verified, since its undamaged rows are
better than none.

**Tests.** `SurvivorChoiceTest.*`, `RecoveryRequestTest.*`, `test_survivor_with_undetected_damage_is_not_chosen`.

**Cost.** A recovery reads all data of its candidates first, and a repetition needs every member that is not lost. A
verification counts for an hour. Below feature level 3, the command refuses instead of replacing a survivor. The
other survivors are still deleted before the rebuilt tablet has its second replica.

**Review.** Found by a model that reviewed the fixes of the recoveries and wrote none of the code, with 
`recover_refuses_sole_damaged_survivor`. The fix caused it: an empty server at a lost address counted as a second
candidate, so the only survivor was verified, marked as corrupt for one block, and refused. Two damaged survivors were
refused too. Counting the candidates exactly would have cured only the first case. Now the most recent replica is used if
all are corrupt, and its server accepts that unless the cause is an unknown command. As in 0.3.0, the other damaged
survivors are deleted, though they may have the blocks that the chosen one lacks; nothing can merge extents.
`test_tablet_is_rebuilt_if_every_survivor_is_damaged` shows it.

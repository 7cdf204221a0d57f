# `cluster recover` did not say that its survivor was corrupt

**Found** by a model that tested the operator's tools and wrote none of the code. The command printed "rebuilt", but the
tablet kept one replica for good.

**Cause.** A corrupt replica may found a group, but is no source for a copy.

**Fix, in part.** The command and the verdict say that no repair follows, and name the next step.
`test_tablet_is_rebuilt_if_every_survivor_is_damaged` checks the flag. An only candidate is not verified, so there only
the verdict reports the damage.

[A later fix](damaged-survivor-is-never-replicated.md) replicates such a tablet.

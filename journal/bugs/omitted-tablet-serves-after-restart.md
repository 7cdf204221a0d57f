# A tablet that a recovery of the masters had omitted served again after a restart

**Found** as a cost of the fix in `recovery-selects-wrong-tablets.md`.

**Symptom.** Its server restarted while no master answered. An idle client's write was acknowledged, and no new client could read it.

**Cause.** Only the masters' heartbeat responses named the omitted tablets.

**Fix.** The server keeps an empty file for each, until a later recovery includes the tablet. Earlier releases ignore the files.

**Test.** `OmittedRangeTest.ServerThatRestartsWithoutMastersDoesNotServeIt` fails without it.

**Cost.** One more listing of a directory at the start. After a recovery, also one sync of it in each boot.

**Open.** A server that has reached no master since before the recovery, not even through a peer, still serves such a tablet.
It receives the same messages as in an outage of the masters, during which its tablets must keep serving. A lease would break
that promise, and a recovery that waits for every server could not know those that joined after the copy. The rows stay on
disk, and a repeated recovery brings them back. `OmittedRangeTest.ServerThatIsCutOffSinceBeforeTheRecoveryDoesNotServeIt` is the
expected failure.

**Superseded** by `master-recovery-needs-every-server.md`, which removes the open cases and replaces the tests.

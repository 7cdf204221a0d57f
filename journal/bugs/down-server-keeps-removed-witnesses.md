# A server that is down while the masters are replaced keeps them as witnesses (open)

**Found by** a model that tested the operator's tools and wrote none of the code.

**How it shows.** One of three tablet servers is down while all three masters are replaced and stopped. It starts again,
but the next failure of another tablet server stops writes. `nyala cluster check` fails before that, and names the remedy.

**Cause.** The old masters are three of its five witnesses, and a change of witnesses needs three of them.

**Options, none implemented.**

- Counting removed masters as lost weakens the quorum: they may be the only ones that can expose a restored disk.
- `nyala master remove` cannot refuse exactly the harmful removal. Only a server's own log names its witnesses.
- Refusing whenever a tablet server is down would block the removal of a dead machine that ran both roles.
- An exact refusal needs each server's witnesses in the catalog. That is a new format, and is the next thing to try.
- Refusing only the removal of a master that runs avoids the dead machine, but not a dead tablet server: one of three cannot be
  drained, so it would block every such removal. The way around the refusal is to stop the master first, which causes this outage.
- Both witnesses of the server's role intersect every quorum that confirms a boot, so they could complete the change. But two
  witnesses would then hold a position instead of three. If one of them is rolled back with the server and the other is down,
  the remaining four accept the old disk. That is a weaker quorum.

**Workarounds,** both run with real processes: keep the removed masters running until the server is back, or restart it
with `--lost-witnesses`.

**Test.** `tests/known_bugs/scripts/catalog/maintenance_server_keeps_removed_witnesses.py`, an expected failure.

## The same for a master

Another model that tested the operator's tools found it, with `down_master_keeps_removed_witnesses`. One of three masters is
down while the other two are replaced and stopped, and then never finishes its start. They are the pair of witnesses of its
own role, and every quorum needs one of them. The options above fail for the same reasons.

**Test.** `MasterWitnessTest.KnownIssueMasterThatWasDownWaitsForTwoRemovedOnes`, an expected failure. It also shows that
starting one removed master ends the wait.

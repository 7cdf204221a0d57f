# A leader master that reached no tablet server stopped DDL and repair

Found by a model that tested access and monitoring and wrote none of the code, with `leader_master_cut_from_tablet_servers`.

**Symptom.** `CREATE TABLE` found "only 0 live tablet servers", and nothing was repaired, although the other masters
reached every server.

**Cause.** Only tablet servers could relay a command. `cluster activity` and `cancel-scan` used no relay.

**Fix.** Another master gets every second attempt to find a relay, and every attempt if no tablet server is left. Both
commands use the relays, and `cancel-scan` is repeated until every live server has answered.

**Tests.** `PartialPartitionTest.LeaderMasterThatReachesNoTabletServerUsesTheOtherMasters` and
`CancellationOfAScanReachesServersWithoutADirectLink`. **Cost.** A relay that only a tablet server can provide may be found
a second later. The first `cluster activity` after a cut can still report unanswered servers.

# Two boots of one server counted in two majorities

Reproductions: `restored_copy_gives_stale_gets`, `restored_master_gives_stale_catalog`.

**Found by** two models that tested consensus and durability, and wrote none of the code.

**How it showed.** A leader and one follower were cut off. A copy of the follower's disk was started on the other side,
and elected a leader with the third replica. Gets, `list_tables` and `open_table` behind the partition stayed stale.

**Cause.** [witnesses.md](../decisions/witnesses.md) argued that a read needs only a plain majority. That assumed one running process
per server ID. The witnesses refuse the earlier boot, but a read never asked them.

**Fix.** Every confirmation round needs a large quorum or a witnessed majority. That includes the round before a copy
order, with which a deposed leader could otherwise recreate a removed replica and regain three of three. A witnessed answer
needs calls that were sent after the request arrived, and a scan within the stored clock bound lacked those too. A client
that confirms a get itself needs both followers. Its request has a new enum value, so a 0.3.0 client, which accepts one
follower, gets a leader's round instead. Only the cluster's status keeps the plain majority, so that it works in an outage.

| Option for a fresh answer | Result |
|---|---|
| Count the witnesses' last answers, if the position has not changed | Spin finds a stale read. |
| Append an empty record for each read | Correct, but gets would sync, and use the log of a full disk. |
| Number the requests, and count the calls that were sent after one (`RequestBootCheck`) | Built. Spin holds for three shapes. |
| The leader asks its follower's witnesses itself | Saves a round trip, but needs each peer's current list and waivers. Not built. |
| A lease from the witnesses | Depends on clocks. |

**Tests.** `DuplicateBootTest.SupersededBootConfirmsNoRead` (eight seeds),
`FencingTest.SupersededBootOfAMasterConfirmsNoCatalogRead`, and the `reads_*` shapes of `tests/model`.

**Cost.** A get waits for the slower follower. Without its third replica it takes three round trips, and waits for the
syncs of concurrent writes. In `GrayFailureTest.SilentLoss`, the first version raised the p99 of gets from under 2.1 to
6.8 ms with a round trip of up to 1 ms, and from under 21 to 25 ms with one of up to 6 ms. That test allowed gets twice
their own p99 before the fault, which relied on the plain majority. It then held them to the bound of writes, which the
review below tightened. Gets also stop whenever writes do; see [get-needs-witnesses.md](../decisions/get-needs-witnesses.md).

**Scans during a failure** take two more round trips, and then missed their bounds in the same test whenever they met the
master's balancing, once a second. 0.3.0 missed them too, in 4 of 12 seeds of `SlowLink`. Skipping only the transfers of
tablets that lack a voter did nothing, since the master moved others instead. A leader now skips all balancing while it
has a suspect or degraded peer, and `SlowLink` passes 16 of 16 seeds. Leaderships stay uneven until the repair.

The changed timing also exposed a demotion in `LoadThatFollowsTheLeaderMasterStopsMovingIt`. Masters now count a stall as
recent slowness. Two of 16 seeds, outside the default ones, still fail there, as in 0.3.0. So did 3 of 32 of
`CutOffLeaderIsReplacedThroughADegradedFollower`, with a scan of up to 330 ms, whose cause was not found.

**Mistakes.** At first the client waited its whole timeout of 100 ms for a silent follower, in every get for 30 s. Calls
that only repeat a position took the slots of new positions, and waited for other servers' syncs.

**What remains.** A sole voter asks no witness, so its two boots both serve until the first one reaches a witness.

**Review.** A model that tested the change and wrote none of it rejected the bound of writes as too loose. The original bound is
back for new and idle clients, and for busy ones wherever all three replicas can still confirm a get. Elsewhere the baseline of a
busy client's gets is their own plus that of writes.

The review saw `DelayThatGrowsWithoutASilence/2` miss for idle clients, with 42.8 against 39.5 ms. Their p99 is the second slowest
of 80 gets. The first guess, the 10 ms that a client waits for a slow follower, was wrong. A trace shows two clients that still took
the delayed server for the leader, hedged after 19 and 22 ms, and then waited 25 and 22 ms for the new leader's witnessed round.
That cost of the fix remains: the p99 is 43.5 ms. The case passes only because the test's original log file size, restored since,
raises the p99 before the fault to 18.5 ms, and so the bound to 47. Seeds 3 to 18 pass too, with at most 33.2 ms.

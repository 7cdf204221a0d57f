# An outdated description refused a valid write

Found by the simulator's seed 7718721.

**Symptom.** A column was dropped and added again. A later write to it failed for good with "there is no column".

**Cause.** The rows fit the cached schema, so no master was asked. During the write, a lagging master supplied the
description from between the two alterations, and the rows were refused by it. Any delayed response can do the same.

**Fix.** Before a description refuses rows of a write, their tablet reports its schema version in a request that starts
after the write. An alteration returns only when every tablet has it, so a description of that version or later is recent
enough. Rows are routed by their first encoding, so that routing refuses none.

| Rejected by reasoning | Reason |
|---|---|
| Confirmation by the leader master | A write to a dropped column would wait for its timeout during an outage of the masters |
| A flag on the descriptions from followers | The leader's response can be as old |

**Reads** needed no change. A new scan is refused only after a refresh from the leader. An open scan names columns by ID,
and a dropped ID never returns. A get has only keys.

**Tests.** `ReusedColumnNameTest.DescriptionFromBeforeAWriteDoesNotRefuseIt` and `TabletConfirmsARefusalWithoutMasters`.
**Cost.** One round trip to each tablet before such a refusal.

# A replaced voter of a split parent blocked a start without masters

Found by seed 6000394 of the branch that added purges: "timed out after 180 s waiting for tserver0 to rejoin". The seed has no purge.

**Cause.** Without a majority of the masters, a tablet server starts only once all of its peers have checked its disk. A split parent
keeps its configuration until it is deleted, at least 10 minutes later. So a server that had rejoined under a new ID was still a peer,
although the cluster was healthy. After a power loss that the sole master did not survive, three of four tablet servers served nothing.

| Option | Result |
|---|---|
| Waive every lost peer in that condition | Not built. It would weaken the check for tablets that take writes. |
| Ignore retired tablets in all conditions of a start | Not built. A server may not yet have created the children, whose only known peers are then the parent's. |
| Ignore retired tablets only in the condition that stands in for the masters | Chosen. The witnesses and every reachable peer still check the disk, and the children's voters count. |

**What remains.** If two witnesses are missing, a start still waits for a parent's voter that has no successor at its address. That is the
[documented wait](../../docs/witnesses.md#when-witnesses-are-missing), and its message names the server. The first version of the test, which left the
voter down, met it, since the three masters were witnesses.

**Test.** `MasterSplitTest.WipedVoterOfAParentDoesNotBlockAStartWithoutMasters` fails without the change.

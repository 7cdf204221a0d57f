# On three machines, one failed disk kept intact servers from starting

**Found by** an independent model tester, with `one_dead_disk_blocks_restarted_servers`.

**Symptom.** Three machines with four tablet servers each lost power, and one disk did not return. Four or five of the eleven intact
servers did not serve, and up to half of the tablets were unavailable until an operator acted.

**Cause.** A server took one witness on each other machine. One of two syncs a position, so a boot needs both.

**Fix.** If there are only two other machines, and each runs two servers, a server takes all four. The quorums of four witnesses already
existed: two sync a position, so either machine may fail, and three confirm a boot. No format changes, so it needs no feature level.
The verdict expects four witnesses only of a server of release 0.6.0, or an upgrade's check would not pass.

| Option | Why not |
|---|---|
| A position on both servers of one machine, a boot with one of each | A new kind of quorum, which would need each witness's machine on disk |
| Three witnesses on each machine, of which two sync a position | Likewise, and three times the calls |
| Only servers of the same role | A master and a tablet server on each machine would still stop after one failed disk |

**Mistakes that tests found.** A silent witness had no machine ID, so two containers of a failed machine counted as two machines, and the
server chose them and one live witness. It now remembers the machine, and never keeps a silent majority. In 9 of 400 random layouts the
check never passed: the server gave up when its second witness made a pair on one machine, although the other role had a candidate.

**Model.** `FAULTY_MACHINE` now rolls back or replaces several witnesses at once. Three new shapes hold: two servers per machine (338,000
states), a master and a tablet server per machine (350,000), and the loss of such a machine (505,000).

**Cost.** Twice the witness calls on three machines, and a witnessed commit waits for two syncs instead of the first of two. While one
machine is down, a second failure stops the commits of more servers: each depends on two servers of the remaining machine. For
witnesses of both roles that lasts 3 s, and then the server returns to two; otherwise a minute, in case a site-wide shutdown has begun.

**What remains.** If a whole machine does not return, or one of the machines runs a single server, a start still needs an operator.

**Tests.** `ThreeMachinesTest.RestartAfterAPowerLossToleratesAnyOneFailedDisk` fails without the fix, with 1, 2 and 4 tablet servers per machine.

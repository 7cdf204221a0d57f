# A test killed masters before they had chosen their witnesses

Found by `make test-threads`, in `test_tablet_servers_witness_a_rolled_back_master`, once and under load.

**Symptom.** Two masters were killed and one restarted. It waited for the other one, so the masters had no leader.

**Cause.** The tablet servers' heartbeats arrived during `cluster init`, when only the first master accepted them.
The kills came 0.1 s later, before the second master had added a tablet server to its witnesses. Its disk named
only the other two masters, and a boot needs both of two witnesses. Pausing a master while the tablet servers join
gives the same wait every time, also at 92445bc. It ends when the third master returns.

**Not changed.** The wait is necessary: one of two witnesses suffices for a position, so the missing one may be the only
one that can expose a rollback. An earlier heartbeat would shorten the interval, but cannot remove it.

**Fix.** The test assumed that tablet servers were witnesses. It now waits for that with `wait_for_witnesses`, before
its first table, as do three other tests that restart a server of a new cluster while a peer is down. Their faults,
timeouts and assertions are the same. `docs/witnesses.md` describes the interval.

**Cost.** About a second in each of the four tests.

[The verdict and `cluster init`](verdict-lacked-witnesses-and-corruption.md) now wait for the end of that interval.

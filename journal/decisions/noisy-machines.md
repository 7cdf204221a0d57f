# Reacting to the stalls of noisy machines

**Problem.** At 300 servers on contended hosts, 170 s without a fault had 175 demotions and 118,000 elections, and one probe write took 4.9 s.

**Method.** Each server of 18 loses 2 to 60% of its time in log-normal pauses, with a median of 4 ms and one in a hundred over 40 ms.
The victim of the silent loss has no pauses. That ran on real processes (`proxy` on 8 cores), with a temporary trace of every Raft message and client attempt,
and in the simulator with 3,600 tablets. Both gave a write p50 of about 55 ms, and the same sequences of events.

## Where the time went

| Trace | Cause |
|---|---|
| A punctual server was suspected 127 ms after its loss. The elections took 20 to 90 ms more, and the write 10 to 30. | It had inherited a timeout of 80 to 100 ms from two noisy peers, and had slowed its heartbeats to 37 ms for it. |
| A stall of 126 ms became a write of 496 ms. | On resuming, the server and its followers read the reports that it was unreachable. It handed over everything while both followers took over, and they split the vote. |
| Stalls of 250 and 313 ms became a write of 1,780 ms. | A stall lengthens the log sync that it interrupts. Election timeouts add five times the longest sync of 5 s, so the only replica that could win waited 1.2 s. A stall of 750 ms would give 3.8 s, which may be the 4.9 s above; that is unproven. |
| One stall of 60 to 80 ms demoted a server in a quiet cluster. | It counted twice: as a suspicion, and as the round trip that spans it. |
| In `steady`, a silence of 22 ms cost 0.8 to 2.5 s. | Syncs took 300 to 800 ms then, and an election needs three or four. |

## Changes

Simulated, 12 seeds. Each row adds to the one above. Times are the mean over the seeds, and in parentheses the worst, of a run's longest write, in ms.
The longest pause was 232 ms in the 15 s before the loss, and 132 ms in the 5 s after it, on average.

| Change | Before the loss | At the loss | After it | Elections in 15 s | Demotions | Split votes |
|---|---|---|---|---|---|---|
| None | 252 (432) | 227 (304) | 240 (877) | 788 | 1.8 | 26 |
| A server inherits at most five times its own peak delay | 225 (307) | 166 (248) | 201 (527) | 821 | 1.8 | 27 |
| A stall is no evidence of unreachability; idle tablets wait for two timeouts; elections wait for two syncs | 217 (302) | 165 (188) | 305 (1,780) | 787 | 1.7 | 13 |
| Only two slow syncs in a row lengthen election timeouts; stalls weigh less where timeouts are raised | 202 (237) | 157 (250) | 192 (502) | 449 | 0 | 2 |
| A reported peer inherits no timeout; a stall counts once | 213 (253) | 156 (249) | 190 (501) | 482 | 0 | 2 |

No rule of votes or quorums changed, only when an election starts, so the Spin model, in which every step is optional, is unchanged.

**The cost.** A failover with syncs of over 10 ms starts up to two syncs later, and at most when the leader is down. A punctual server is suspected at its
first long stall. Among noisy machines, a server that stalls for 300 ms at a time is demoted after several stalls instead of one.
The first change gains nothing for a victim that is noisy itself: with a 13% share, its loss cost 228 ms before and 230 ms after, over six seeds.
Without noise, a loss cost 69 ms before and 75 ms after. That is within the phase of a heartbeat, and was not traced.

## On real processes

Alternating runs of 30 s with the data in memory, on a machine whose load average was 150 to 230, so the counts say more than the times.
The second build also had that day's other changes. Each cell has 72bf648e, and then the changes above.

| Seed | Elections | Demotions | At the loss, ms | In the repair, ms | Write p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 1 | 5,248; 1,836 | 2; 0 | 324; 287 | 336; 332 | 49; 50 | 160; 158 |
| 2 | 6,490; 4,626 | 3; 0 | 623; 397 | 463; 422 | 47; 47 | 184; 182 |
| 3 | 5,492; 1,801 | 0; 0 | 385; 311 | 422; 315 | 56; 70 | 164; 209 |
| No noise | 929; 1,133 | 0; 0 | 115; 123 | 274; 219 | 30; 31 | 77; 82 |

The loss itself needs about 667 elections. Earlier, with a load average of about 100, 72bf648e took 59 and 64 ms at a loss without noise.

**Wrong guesses.** I expected the client to find the new leader late. Under noise, its hedges were waiting when the traced elections ended.
Without noise, one trace had the hedge 13 ms after the election; that was left. Ignoring stale reports of unreachability removed half of the split votes, but no
demotion: the same stalls also filled the bucket of slow time.

## What stands in the way

- **After a loss, a tablet needs both of its other replicas and their witnesses.** So the longest write is at least the longest pause of any server, about
  130 ms in 5 s, plus a write. An outage of 0.1 s is out of reach under this noise with three replicas.
- **Before a loss,** a shorter timeout would trade elections for latency. A pause exceeds 50 ms three times a second, and each failover moves about 95 tablets twice.
- **On real processes the repair sets the outage,** also without noise: 2,000 replicas are copied in 1.2 s on the cores that serve the load, and each message then waits 10 to 40 ms for a core.
- **Leaderships still return** to a server 1 s after it has lost them, however often it stalls. A growing backoff would save elections, but load the punctual servers more. It was not built.

## All changes together

Three alternating pairs on a machine of their own, of 72bf648e and b12129ec. The host was contended in the third pair.

| | Before | After | Target |
|---|---|---|---|
| Outage with noisy machines, s | 0.34; 0.41; 0.78 | 0.44; 0.55; 0.44 | 0.1 |
| Its elections | 4,700 to 8,000 | 3,300 to 6,400 | 1,500 |
| Outage with calm machines, s | 0.22 to 0.23 | 0.22 to 0.23 | 0.05 |
| Server CPU per row there, us | 99 to 106 | 95 to 99 | 50 |

Witness calls fell to 0.28 of their number, and the write p99 did not improve. **The outage was worse in both clean pairs.** The likely cause is the longer wait of followers while log syncs are slow, but that was not isolated.

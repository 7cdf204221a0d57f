# Wake-ups in a point read

**Problem.** `dense/point-reads` had a p50 of 0.36 ms, against a target of 0.25. No function took over
2% of the profile. A read passed through six sleeping threads in a row: the caller (its timer), the
client's loop, the leader, a follower, the leader and the client's loop. A TCP round trip between two
idle cores of this virtual machine takes 87 us, so each costs about 43 us, and 0.26 ms was the floor.

## Changes

1. **The caller sends.** If the client's loop is asleep, the calling thread encodes and writes the
   request, and wakes the loop afterwards. That wake-up overlaps the round trip. The next calls find the
   loop awake and are posted, so a burst is still batched.
2. **A loop polls for a reply that is due**, for up to 300 us: the leader for a follower's confirmation,
   and the client for the response. It yields its core between polls. It polls only while it is under
   40% busy, polling included, and each consecutive timeout doubles the waits that do not poll, up to
   1,023. Distant servers therefore cost 0.3 us of polling per read, and an idle process never polls.
3. **The row is read during the confirmation round.** The result is held until the round ends, and is
   used only if the replica had applied the index that the round confirms. For a row in a segment, this
   hides the two wake-ups of the reader thread.

Three wake-ups remain: the caller, the leader and one follower. No clock is involved.

## Figures

Single runs of 3 s on 18 cores, while builds saturated the other 14, which almost doubles all latencies.

| Variant | p50, ms | p99, ms | Servers' CPU seconds | Generator's |
|---|---|---|---|---|
| Before | 0.64 | 1.33 | 2.36 | 1.48 |
| 1 alone | 0.55 | 1.22 | 2.29 | 1.45 |
| 2 alone, at the leader | 0.62 | 1.22 | 2.50 | 1.55 |
| 2 alone, at the leader and the client | 0.64 | 1.42 | 2.68 | 2.12 |
| 1 and 2 | 0.44 | 1.22 | 2.33 | 2.14 |

All three, alternating with the old build at a higher load: p50 0.54 against 0.76, and 0.68 against 0.85.
Change 3 was not measured alone; the lookup that it hides was 4.5% of the profile.

The first version took any Asio handler for the reply. Moving the loop's wake-up timer runs one, so the
poll then ended at once.

**On a quiet machine the gain is smaller, and both targets are still missed.** Release e0dc0d7 against
ae48d78, two runs each on one host: p50 0.38 and 0.38 ms against 0.344 and 0.344, and p99 0.82 and 0.82
against 0.87 and 0.83. I had expected 0.25 from 43 us per wake-up, so that estimate is too high for the
removed ones, or work on cold caches is more of the path than I assumed. It was not traced there. On the
busy machine, polling cost the generator 45 to 65% more CPU, and the servers up to 8%. Its cost in
`freight` was not measured.

## One round trip

The client now asks the followers for their terms while the leader reads the row. If the leader and one follower are in
one term after the read began, no later leader had been elected by then. The objection had been that the client must
judge quorums. It does not: the leader names the followers that suffice, and confirms the read itself unless its committed
configuration is three plain voters. A server whose boot is unconfirmed reports no term.

| Choice | Reason; the alternatives were not measured |
|---|---|
| Both followers are asked | With one, a degraded server would delay the reads of the tablets that it only follows. |
| Only if no other read is in progress | Overlapping reads share the leader's frames. |
| Only if all voters have answered this client within 30 s | A small client of 300 servers would open three connections for each read. |

A planted bug that accepts any term fails `ReplacedLeaderGivesNoOldValue`, and 1 of 60 simulated seeds.

**No gain is shown.** One pair of 6 s runs of `dense/point-reads` gave a p50 and p99 of 0.48 and 2.85 ms at `ace1493`, and 0.40
and 1.39 ms at `fd4dc8a`. Those builds differ in much else, and the share of reads on the new path was not counted. On loopback
the client's two extra sends may cost what the round trip saves.

## Not built

- Confirming with one follower would save the leader a send, and make a silent follower delay reads.
